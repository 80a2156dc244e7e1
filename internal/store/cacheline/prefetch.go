// Package cacheline lets the misses of the cache in a batch of work overlap.
package cacheline

import "unsafe"

// Prefetch asks the processor to load a value into its cache, and does not wait for that. It has no other effect.
func Prefetch[T any](value *T) { prefetch(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchAll does the same for some items, which may be in memory that has been freed.
func PrefetchAll[T any](items []T) {
	if len(items) > 0 {
		prefetch(unsafe.Pointer(unsafe.SliceData(items)), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}
