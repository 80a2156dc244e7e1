package memory

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file has Linux's PAGEMAP_SCAN, which package unix lacks.

const (
	pagemapScan = 0xc0606610

	pageIsFile, pageIsPresent, pageIsZero, pageIsHuge = 1 << 2, 1 << 3, 1 << 5, 1 << 6

	// addressSpace is where a process's own addresses end, as far as Go's heap goes.
	addressSpace = uintptr(min(1<<47-1<<20, uint64(^uintptr(0))&^(1<<20-1)))
)

// A pageRun is the kernel's page_region.
type pageRun struct{ start, end, categories uint64 }

// scanArguments is the kernel's pm_scan_arg.
type scanArguments struct {
	size, flags, start, end, walkEnd, runs, runCount, maxPages uint64
	inverted, required, anyOf, returned                        uint64
}

// smallPages returns the runs of small pages that are in memory between two addresses, or none if the kernel cannot tell.
func smallPages(from, to uintptr) (all []pageRun) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil
	}
	defer pagemap.Close()
	runs := make([]pageRun, 256)
	var pinner runtime.Pinner
	pinner.Pin(&runs[0])
	defer pinner.Unpin()
	// The process can map nothing during a call, so each is short.
	const pagesPerCall = 8192
	for at := uint64(from); at < uint64(to); {
		args := scanArguments{
			size: uint64(unsafe.Sizeof(scanArguments{})), start: at, end: uint64(to), maxPages: pagesPerCall,
			runs: uint64(uintptr(unsafe.Pointer(&runs[0]))), runCount: uint64(len(runs)),
			inverted: pageIsZero | pageIsHuge, required: pageIsPresent | pageIsZero | pageIsHuge, returned: pageIsFile,
		}
		n, _, errno := unix.Syscall(unix.SYS_IOCTL, pagemap.Fd(), pagemapScan, uintptr(unsafe.Pointer(&args)))
		if errno != 0 || args.walkEnd <= at {
			break
		}
		all, at = append(all, runs[:n]...), args.walkEnd
	}
	return all
}
