# After an outage, `EXPIRE ... GT` and `LT` judge by a hidden TTL

**Open.**

**Found by** an independent tester (a model).

**How it showed.** Keys were set with `PXAT`, and their group was down for twelve seconds. `PTTL` then said 9,400. `PEXPIRE k 14400 GT` gave 0, and that key went. With `LT` it gave 1, and the key outlived its date. A key with `TIMER ... EXPIRE` was once misjudged in the same way, with no outage.

**Cause,** from reading. `setExpiry` compares with the TTL's deadline, which stood still in the outage, and `applyTTL` then removes [the date's timer](a-key-outlives-its-pxat-after-an-outage.md).

**Fix to try.** Have the leader put its date into an `ExpireIf`, and judge by `TimeLeft`.

**Test.** `TestOpenBugOfEachScript` runs [its script](../../test/openbugs/testdata/expiry/after-an-outage-expire-gt-and-lt-judge-by-a-hidden-ttl.py).
