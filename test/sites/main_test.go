//go:build full

package sites

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

func TestMain(m *testing.M) {
	// Each fleet and its load keep more than one core busy. -parallel overrides this.
	_ = flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/2)))
	os.Exit(m.Run())
}
