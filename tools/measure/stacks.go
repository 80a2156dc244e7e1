package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
)

// stackHertz is low, so that sampling a full machine does not tip it over.
const stackHertz = 29

// idle is left out, since the kernel counts it better.
const idle = "idle"

// uses name what a core was doing. The first that matches any function on its stack counts.
var uses = []struct {
	name      string
	functions *regexp.Regexp
}{
	{idle, regexp.MustCompile(`(default_idle|pv_native_safe_halt|poll_idle)\n.*(default_idle|cpuidle|do_idle)`)},
	{"fresh memory", regexp.MustCompile(`handle_mm_fault|madvise|khugepaged`)},
	{"checkpoints", regexp.MustCompile(`\(\*Writer\)\.Checkpoint`)},
	{"disk", regexp.MustCompile(`ext4|blk_|virtblk|fadvise|\(\*Writer\)\.Append`)},
	{"sockets", regexp.MustCompile(`tcp_|sock_|net_rx`)},
	{"TLS", regexp.MustCompile(`crypto/tls`)},
	{"waking and sleeping", regexp.MustCompile(`schedule|futex|epoll|do_idle|try_to_wake_up|eventfd`)},
	{"garbage", regexp.MustCompile(`gcBgMarkWorker|gcAssist|bgsweep`)},
	{"computing", regexp.MustCompile(`.`)},
}

// recordStacks samples every core into a file until the function that it returns is called. Without perf it does nothing.
func recordStacks(file string) (stop func()) {
	perf := exec.Command("perf", "record", "-q", "-a", "-g", "-N", "-B", "-e", "cpu-clock", "-F", fmt.Sprint(stackHertz), "-o", file)
	perf.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if perf.Start() != nil {
		return func() {}
	}
	return func() {
		_ = perf.Process.Signal(os.Interrupt)
		_ = perf.Wait() // it ends by that signal
	}
}

// usesOfCores divides the busy cores by what they did.
func usesOfCores(file string, seconds float64) string {
	stacks, err := exec.Command("perf", "script", "--no-inline", "-i", file, "-F", "ip,sym").Output()
	if err != nil {
		return "unknown without Debian's linux-perf, and root"
	}
	cores := map[string]float64{}
	for stack := range strings.SplitSeq(string(stacks), "\n\n") {
		for _, use := range uses {
			if use.functions.MatchString(stack) {
				cores[use.name] += 1 / seconds / stackHertz
				break
			}
		}
	}
	delete(cores, idle)
	return listed(cores, func(n float64) string { return fmt.Sprintf("%.1f", n) })
}
