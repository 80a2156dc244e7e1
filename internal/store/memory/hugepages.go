package memory

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A voter's indexes, buffers and code are spread over far more pages than a processor can remember, and
// in a virtual machine each miss walks two sets of page tables. So a busy voter has the kernel merge
// the small pages that it already uses into huge ones. That adds next to no memory, and the loop never
// has to clear a huge page, as it would if the heap asked for them. See journal/what-every-copy-pays.md.
//
// It changes no byte. It takes Linux 6.7, and does nothing where the system's huge pages are set to never.

const (
	hugePage = 2 << 20
	// Data is merged if nearly all of a huge page is in use. The program's own file is in the page cache anyway.
	leastData, leastProgram = hugePage / 16 * 15, hugePage / 8
	// A pass follows so much of the process's CPU time, or up to mostWork if the last ones have found nothing.
	leastWork, mostWork = 250 * time.Millisecond, 4 * time.Second
	// mergeGap follows each page. A thread that touches one while it is copied waits for about a millisecond.
	mergeGap = 20 * time.Millisecond
)

// A merger makes those passes, in the background. The zero value is ready for use.
type merger struct {
	hurried  bool
	nextLook time.Duration
	running  atomic.Bool
	// The rest belongs to the pass while one is running.
	passedAt, interval time.Duration    // in CPU time
	refused            map[uintptr]bool // pages that the kernel will never merge
}

var mayMerge = sync.OnceValue(func() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	size, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
	return err == nil && !bytes.Contains(setting, []byte("[never]")) && string(size) == "2097152\n"
})

// check begins a pass if one is due.
func (m *merger) check(now time.Duration) {
	if now < m.nextLook || m.running.Load() {
		return
	}
	m.nextLook = now + time.Second
	var cpu unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpu)
	if err != nil || time.Duration(cpu.Nano())-m.passedAt < max(m.interval, leastWork) {
		return
	}
	m.passedAt = time.Duration(cpu.Nano())
	m.running.Store(true)
	go func() {
		defer m.running.Store(false)
		m.interval = min(max(2*m.interval, leastWork), mostWork)
		if mayMerge() && m.merge(0, addressSpace) > 0 {
			m.interval = 0
		}
	}()
}

// MergePages makes one pass with no pauses, for a process that is not yet at work.
func MergePages() {
	if mayMerge() {
		(&merger{hurried: true}).merge(0, addressSpace)
	}
}

// merge returns how many huge pages it has made between two addresses.
func (m *merger) merge(from, to uintptr) (merged int) {
	for _, page := range worthMerging(smallPages(from, to)) {
		if m.refused[page] {
			continue
		}
		warmHugePage()
		switch _, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE); errno {
		case 0:
			merged++
		case unix.EINVAL:
			if m.refused == nil {
				m.refused = map[uintptr]bool{}
			}
			m.refused[page] = true
		case unix.EAGAIN:
		default:
			return merged // no huge page is free
		}
		if !m.hurried {
			time.Sleep(mergeGap)
		}
	}
	return merged
}

// warmHugePage uses a huge page and frees it, so that the next merge most likely gets that one. A virtual machine's host
// can take 10 ms to supply one that is fresh, and during a merge the loop might have to wait for that.
func warmHugePage() {
	room, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	page := room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:hugePage]
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(page[:1], unix.MADV_POPULATE_WRITE)
	_ = unix.Munmap(room)
}

// worthMerging returns the addresses of the huge pages that some runs, which are in order, fill well enough.
func worthMerging(runs []pageRun) (pages []uintptr) {
	var page, filled uint64
	for _, run := range runs {
		least := uint64(leastData)
		if run.categories&pageIsFile != 0 {
			least = leastProgram
		}
		for at := run.start; at < run.end; at = page + hugePage {
			if at/hugePage*hugePage != page {
				page, filled = at/hugePage*hugePage, 0
			}
			before := filled
			filled += min(run.end, page+hugePage) - at
			if before < least && filled >= least {
				pages = append(pages, uintptr(page))
			}
		}
	}
	return pages
}
