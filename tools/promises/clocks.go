package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// coveredClocks is how many of a group's wall clocks may be wrong, by promise 141.
const coveredClocks = 2

// A Skew is a time in which the wall clock of a data group's voter was wrong.
type Skew struct {
	From, To    float64
	Group, Slot int
}

// mostWrongClocks returns how many were wrong at once, at some instant of a time, in a group that may then have had a key.
func (r *Record) mostWrongClocks(key string, from, to float64) (most int) {
	for _, s := range r.Skews {
		moved := slices.ContainsFunc(r.Moves, func(m Move) bool {
			return m.Group == s.Group && m.From <= to && m.First <= hashSlot(key) && hashSlot(key) <= m.Last
		})
		at, slots := max(from, s.From), map[int]bool{}
		for _, other := range r.Skews {
			if other.Group == s.Group && other.From <= at && at <= min(to, other.To) {
				slots[other.Slot] = true
			}
		}
		if moved || r.firstOwner(key) == s.Group {
			most = max(most, len(slots))
		}
	}
	return most
}

// clocksWereWrong is set once some clock has been. A voter may then rightly refuse an ID for its date.
var clocksWereWrong atomic.Bool

// A fakeClock has offsets in seconds. Its wall clock stands at Fixed, unless that is 0.
type fakeClock struct{ Wall, Monotonic, Fixed int64 }

// skew puts some wall clocks off by so many seconds for a while, or with 0 stops them.
func skew(vs []*voter, by int64) {
	holding(fmt.Sprint("put wall clocks off by ", by, " s"), vs, func() {
		set := func(wall, fixed int64) {
			inEach(vs, func(v *voter) {
				defer freeze(v)()
				v.clock.Wall, v.clock.Fixed = wall, fixed
				v.setClock()
			})
		}
		sleep(0.3)
		clocksWereWrong.Store(true)
		from := now()
		set(by, time.Now().Unix()*oneIf(by == 0))
		sleep(w.between(2, 8))
		set(0, 0)
		for _, v := range those(vs, func(v *voter) bool { return !v.witness }) {
			add(&rec.Skews, Skew{from, now(), v.group, v.slot})
		}
	})
}

var clockFaults = []overlap{
	func() {
		skew(someOf(anyGroup(), 1, draw(1, 2, 5)), draw[int64](-400*86400, -7200, -300, -8, 0, 8, 300, 7200, 4000*86400))
	},
	func() {
		vs := someOf(anyGroup(), 1, draw(1, 5))
		holding("suspend, with stopped clocks", vs, func() {
			sleep(0.3)
			seconds := draw[int64](1, 3, 6, 18)
			defer freeze(vs...)()
			sleep(float64(seconds) + 0.05)
			for _, v := range vs {
				v.clock.Monotonic -= seconds
				v.setClock()
			}
		})
	},
}

// fakeClockCode is x86-64, and follows a fakeClock in memory. It makes the system call clock_gettime, again if the monotonic offset
// changed meanwhile. It then adds that offset to a monotonic clock, or else gives the wall clock its offset or its fixed second.
const fakeClockCode = "4c8b05e9ffffffb8e40000000f054c3b05dbffffff75e983ff017720741b4c8b05d3ffffff4d85c074084c890648894608c34c8b05afffffff4c0106c3"

// setClock writes that code into the spare end of a stopped process's own vDSO, and makes clock_gettime jump there.
// The machine's clock is untouched.
func (pr *process) setClock() {
	if runtime.GOARCH != "amd64" {
		add(&rec.Skipped, "wrong clocks, which need x86-64")
		return
	}
	dir := fmt.Sprint("/proc/", pr.cmd.Process.Pid)
	var first, last int64
	_, err := fmt.Sscanf(regexp.MustCompile(`(?m)^.*\[vdso\]`).FindString(read(dir+"/maps")), "%x-%x", &first, &last)
	must(err)
	memory, err := os.OpenFile(dir+"/mem", os.O_RDWR, 0)
	must(err)
	defer memory.Close()
	write := func(offset int64, data any) {
		must(binary.Write(io.NewOffsetWriter(memory, first+offset), binary.LittleEndian, data))
	}
	image := make([]byte, last-first)
	_, err = memory.ReadAt(image, first)
	must(err)
	spare, code := int64(len(image)-112), int64(len(image)-112+binary.Size(pr.clock))
	if len(bytes.Trim(image[spare:], "\x00")) == 0 {
		file, err := elf.NewFile(bytes.NewReader(image))
		must(err)
		symbols, err := file.DynamicSymbols()
		must(err)
		entry := int64(symbols[slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })].Value)
		instructions, _ := hex.DecodeString(fakeClockCode)
		write(code, instructions)
		write(entry, binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(code-entry-5)))
	} else if !strings.HasPrefix(hex.EncodeToString(image[code:]), fakeClockCode) {
		panic("the vDSO has no spare end")
	}
	write(spare, pr.clock)
}
