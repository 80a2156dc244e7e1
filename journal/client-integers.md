# Fences and versions stay plain integers
<!-- topic: the Go client -->

In the Go client a session's fence and its version are both `int64`, so a caller can pass one for the other.

Distinct types would stop `Update(ctx, key, stamp.Version, ...)` from compiling. But they would also stop `fences[key] = stamp.Fence` for a `map[string]int64`, and
passing an `int64` from a caller's own struct. Go has no implicit conversion and no generic methods, an alias prevents nothing, and a second set of methods would double the API.
The mistake is at least loud: the two are equal only until the first update after a create or handover, and then the write gets `ErrFenced` or `ErrConflict`.
