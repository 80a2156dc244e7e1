package offheap

import "example.com/muster/internal/store/cacheline"

// Prefetch is [cacheline.Prefetch].
func Prefetch[T any](value *T) { cacheline.Prefetch(value) }

// PrefetchAll is [cacheline.PrefetchAll].
func PrefetchAll[T any](items []T) { cacheline.PrefetchAll(items) }
