// Package trial lets every process of a fleet change settings together, so that the same
// machines try several in turn and their drift cancels out. It is for experiments only.
package trial

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// file holds text such as "pace=3;pace=5,hedge=3". Its parts apply in turn, for four seconds each.
var file = os.Getenv("MUSTER_TRIALS")

type turn struct {
	number   int64
	settings map[string]float64
}

var current atomic.Pointer[turn]

// Get returns the present value of a setting, or its usual one.
func Get(name string, usual float64) float64 {
	if file == "" {
		return usual
	}
	t, number := current.Load(), time.Now().Unix()/4
	if t == nil || t.number != number {
		text, _ := os.ReadFile(file)
		parts := strings.Split(strings.TrimSpace(string(text)), ";")
		t = &turn{number, map[string]float64{}}
		for setting := range strings.SplitSeq(parts[number%int64(len(parts))], ",") {
			name, value, _ := strings.Cut(setting, "=")
			t.settings[name], _ = strconv.ParseFloat(value, 64)
		}
		current.Store(t)
	}
	if value, set := t.settings[name]; set {
		return value
	}
	return usual
}

// On reports whether a setting is other than zero.
func On(name string) bool { return Get(name, 0) != 0 }

// Millis is Get for a time.
func Millis(name string, usual time.Duration) time.Duration {
	return time.Duration(Get(name, float64(usual)/1e6) * 1e6)
}

// Uptime is the clock that all processes of a machine share.
func Uptime() time.Duration { return started + time.Since(epoch) }

var epoch, started = func() (time.Time, time.Duration) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return time.Now(), time.Duration(now.Nano())
}()

// Congestion gives a socket the congestion control that is being tried. last is that which it has.
func Congestion(fd int, last *int) {
	if now := int(Get("reno", 0)); now != *last {
		*last = now
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, []string{"bbr", "reno"}[now])
	}
}
