package main

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

func TestMain(m *testing.M) {
	// Most of these tests run twenty processes or more, and a large machine still has just one disk. -parallel overrides this.
	_ = flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), 16)))
	os.Exit(m.Run())
}
