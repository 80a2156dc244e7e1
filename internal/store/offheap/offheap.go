// Package offheap supplies memory from outside Go's heap. It is separate from package
// session so that a test can forbid that package to make any system call itself.
package offheap

import (
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Map returns size bytes of zeros. A page costs nothing until it is used.
func Map(size int) ([]byte, error) {
	return syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
}

// Populate has another core fault in a region's pages, as huge ones where the system allows. It changes no byte, and does
// nothing before Linux 5.14. The region must stay mapped for as long as owner is reachable.
//
// A huge page can take milliseconds to find and clear, so call this well before the region is used.
func Populate(region []byte, owner any) {
	const step = 2 << 20 // a huge page; the process can map nothing during one
	go func() {
		syscall.Madvise(region, unix.MADV_HUGEPAGE)
		for part := range slices.Chunk(region, step) {
			syscall.Madvise(part, unix.MADV_POPULATE_WRITE)
		}
		// The huge pages stay. Without this, a touch or the kernel's own sweep would fill in what Release has given back.
		syscall.Madvise(region, unix.MADV_NOHUGEPAGE)
		runtime.KeepAlive(owner)
	}()
}

// Release lets the system take back the pages under b, which stays usable but
// may lose its contents. If that fails, the pages just stay resident.
func Release(b []byte) { syscall.Madvise(b, syscall.MADV_DONTNEED) }

// Unmap frees a region that Map returned. Nothing may touch it afterwards.
func Unmap(region []byte) { syscall.Munmap(region) }
