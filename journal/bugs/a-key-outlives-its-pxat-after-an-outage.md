# A key outlived its PXAT after an outage

**Found by** an independent tester (a model).

**How it showed.** After twelve seconds without a majority, a key was read four seconds past its instant, with a `PTTL` of ten more.

**Cause.** `EXAT` and `PXAT` became TTLs, whose clock stands still while the group is down.

**Fix.** From feature level 8 such a key also gets a nameless timer, which expires it at the date, and which any later change of its TTL removes.
A leader logs a date that is due ahead of the commands that are waiting, so the first read after an outage does not overtake it.

**Not chosen.** With only the timer, `EXPIRE ... GT` would have no TTL to compare, and keys that end together would be late, since timers fire at a bounded rate while an overdue TTL hides its key at once.

**Cost.** About 17 bytes and an entry in the index of timers for each such key. A parcel or a backup that has one needs level 8.
Timers still fire at about 50,000 a second in each group, so after an outage a greater backlog takes that long to go, and [is hidden meanwhile](after-an-outage-keys-are-read-past-their-pxat.md).

**Test.** `frontend.TestAKeyEndsAtItsDateWhateverItsTTLHasLeft`.
