// Syncbench measures ways of making small appends durable, with many writers on one disk.
//
//	go run ./tools/syncbench -writers 100 -rate 200 -bytes 3000
//	go run ./tools/syncbench -writers 40 -rate 250 -bytes 120000
//
// A rate of 0 writes as fast as the disk allows. CPU and disk figures are the whole machine's,
// so run it on an idle one.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// piece is the size in which zeros are written through the page cache.
const piece = 16 << 10

var (
	dir      = flag.String("dir", os.TempDir(), "where to write")
	device   = flag.String("device", "vda", "the block device under -dir")
	writers  = flag.Int("writers", 100, "logs, each with its own thread")
	rate     = flag.Int("rate", 200, "records a second in each log")
	size     = flag.Int("bytes", 3000, "mean size of a record")
	segment  = flag.Int64("segment", 16<<20, "size at which a log moves to a new file and removes the old")
	ahead    = flag.Int64("ahead", 256<<10, "how far to write zeros ahead")
	block    = flag.Int64("block", 4096, "alignment of direct writes")
	duration = flag.Duration("for", 4*time.Second, "length of each run")
	ways     = flag.String("ways", "append,append+dsync,fallocate,ahead,ahead+direct+dsync,reuse,reuse+direct+dsync",
		"ways to try: append, fallocate, ahead or reuse (overwrite one file), with any of +direct, +dsync and +keep (remove nothing)")
)

func main() {
	flag.Parse()
	fmt.Printf("%-26s %8s %7s %7s %7s %7s %7s %7s %7s %6s\n", "way", "syncs/s", "p50 µs", "p99", "p99.9", "own µs", "all µs", "writes", "flushes", "MB/s")
	for way := range strings.SplitSeq(*ways, ",") {
		measure(way)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func measure(way string) {
	root := must(os.MkdirTemp(*dir, "syncbench"))
	defer unix.Sync()
	defer os.RemoveAll(root)
	logs := make([]*logFile, *writers)
	for i := range logs {
		logs[i] = newLog(way, filepath.Join(root, strconv.Itoa(i)))
		defer logs[i].close()
	}
	unix.Sync()
	each := make([][]time.Duration, *writers)
	var running sync.WaitGroup
	before, start := readCounters(), time.Now()
	for i := range each {
		running.Go(func() { each[i] = logs[i].run() })
	}
	running.Wait()
	after, seconds := readCounters(), time.Since(start).Seconds()

	took := slices.Concat(each...)
	slices.Sort(took)
	n := float64(len(took))
	at := func(q float64) int64 { return took[int(q*n)].Microseconds() }
	fmt.Printf("%-26s %8.0f %7d %7d %7d %7.0f %7.0f %7.2f %7.2f %6.0f\n", way, n/seconds, at(.5), at(.99), at(.999),
		(after.own-before.own)/n, (after.all-before.all)/n, (after.writes-before.writes)/n,
		(after.flushes-before.flushes)/n, (after.bytes-before.bytes)/seconds/1e6)
}

// run returns how long each record took.
func (l *logFile) run() (took []time.Duration) {
	runtime.LockOSThread()
	var gap time.Duration
	if *rate > 0 {
		gap = time.Second / time.Duration(*rate)
	}
	end := time.Now().Add(*duration)
	for due := time.Now().Add(rand.N(gap + 1)); time.Now().Before(end); due = due.Add(gap) {
		if wait := time.Until(due); wait > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil)
		}
		start := time.Now()
		if l.end >= l.limit {
			l.roll()
		}
		l.append(int64(*size*2/3 + rand.IntN(*size*2/3)))
		took = append(took, time.Since(start))
	}
	return took
}

type logFile struct {
	way              []string
	dir, path        string
	fd               int
	end, size, limit int64
	buf              []byte // aligned, for direct writes
}

func newLog(way, dir string) *logFile {
	check(os.Mkdir(dir, 0o700))
	buf := must(unix.Mmap(-1, 0, 2**size+int(*ahead+2**block), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	l := &logFile{way: strings.Split(way, "+"), dir: dir, buf: buf, limit: rand.N(*segment)} // so that logs do not roll in step
	l.begin()
	if l.is("reuse") {
		l.zero(0, *segment+int64(len(buf)))
	}
	return l
}

func (l *logFile) is(word string) bool { return slices.Contains(l.way, word) }

func (l *logFile) close() {
	check(unix.Close(l.fd))
	check(unix.Munmap(l.buf))
}

func (l *logFile) begin() {
	flags := unix.O_WRONLY | unix.O_CREAT
	if l.is("direct") {
		flags |= unix.O_DIRECT
	}
	if l.is("dsync") {
		flags |= unix.O_DSYNC
	}
	l.path = filepath.Join(l.dir, strconv.Itoa(rand.Int()))
	l.fd, l.size = must(unix.Open(l.path, flags, 0o600)), 0
	if l.is("fallocate") {
		check(unix.Fallocate(l.fd, 0, 0, *segment))
	}
}

func (l *logFile) roll() {
	if l.end, l.limit = 0, *segment; l.is("reuse") {
		return
	}
	check(unix.Close(l.fd))
	if !l.is("keep") {
		go os.Remove(l.path)
	}
	l.begin()
}

func (l *logFile) zero(from, to int64) {
	for from = from / 4096 * 4096; from < to; from += piece {
		must(unix.Pwrite(l.fd, l.buf[:piece], from))
	}
}

func (l *logFile) append(n int64) {
	from, to := l.end, l.end+n
	l.end = to
	if l.is("ahead") && to > l.size {
		l.size = (to + *ahead) / 4096 * 4096
		if l.is("direct") || l.is("dsync") {
			to = l.size
		} else {
			l.zero(to, l.size)
		}
	}
	if l.is("direct") {
		from, to = from / *block * *block, (to+*block-1) / *block * *block
	}
	must(unix.Pwrite(l.fd, l.buf[:to-from], from))
	if !l.is("dsync") {
		check(unix.Fdatasync(l.fd))
	}
	check(unix.Stat(l.path, new(unix.Stat_t)))
}

// counters are in microseconds of CPU, requests to the device, and bytes.
type counters struct{ own, all, writes, flushes, bytes float64 }

func readCounters() counters {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	cpu, disk := numbers("/proc/stat"), numbers("/sys/block/"+*device+"/stat")
	const microsPerTick, sectorBytes = 10_000, 512
	return counters{
		own:    float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3,
		all:    (cpu[1] + cpu[2] + cpu[3] + cpu[6] + cpu[7]) * microsPerTick,
		writes: disk[4], bytes: disk[6] * sectorBytes, flushes: disk[15],
	}
}

func numbers(path string) (list []float64) {
	for word := range strings.FieldsSeq(string(must(os.ReadFile(path)))) {
		n, _ := strconv.ParseFloat(word, 64)
		list = append(list, n)
	}
	return list
}
