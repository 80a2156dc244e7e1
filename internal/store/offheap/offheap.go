// Package offheap supplies memory from outside Go's heap. It is separate from package
// session so that a test can forbid that package to make any system call itself.
package offheap

import "syscall"

// Map returns size bytes of zeros. A page costs nothing until it is used.
func Map(size int) ([]byte, error) {
	return syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
}

// Release lets the system take back the pages under b, which stays usable but
// may lose its contents. If that fails, the pages just stay resident.
func Release(b []byte) { syscall.Madvise(b, syscall.MADV_DONTNEED) }

// Unmap frees a region that Map returned. Nothing may touch it afterwards.
func Unmap(region []byte) { syscall.Munmap(region) }
