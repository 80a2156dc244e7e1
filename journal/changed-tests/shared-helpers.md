# Shared helpers

Many tests now use [shared helpers](../harnesses.md#the-helpers-inside-the-tests). No limit, workload or seed changed. Three things differ:
the waits for `muster status` in `test` also require it to exit with zero, `fleet`'s `wantError` ends a test that it fails,
and Go clients and the load of the rotation tests end in the test's clean-up, in place of a `defer`.
