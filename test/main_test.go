package test

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9/logging"
)

func TestMain(m *testing.M) {
	logging.Disable() // go-redis would report every fault that a test causes
	// These tests mostly wait, so a small machine can run more of them than it
	// has cores. A large one still has just one disk. -parallel overrides this.
	_ = flag.Set("test.parallel", strconv.Itoa(min(2*runtime.GOMAXPROCS(0), 16)))
	os.Exit(m.Run())
}
