# A callback with two addresses lost notices in its restart

**Found by** an independent tester of the connectors (a model).

**How it showed.** Only one of its name's addresses was allowed. All ten notices of a 3 s restart were dropped as `refused`.

**Cause.** When every address fails, Go's dialer returns the first one's error, which was the guard's refusal.

**Fix.** A dial counts as refused only if the guard allowed no address.

**Test.** `sbi.TestACallbackIsRefusedOnlyIfNoneOfItsAddressesIsAllowed`.
