# After an outage, keys are read past their PXAT

**Open.**

**Found by** an independent tester (a model).

**How it showed.** The date of 100,000 keys passed while their group was down. Once it served, `GET` returned them for two more seconds. With 10,000 keys that lasted 0.2 s, and one key did not show it.

**Cause,** from reading. A read hides a key only if its TTL has passed. [The date's timer](a-key-outlives-its-pxat-after-an-outage.md) fires in its turn, at about 50,000 a second.

**Fix to try.** Hide a key whose date has passed, as one whose TTL has passed is hidden.

**Test.** `TestOpenBugOfEachScript` runs [its script](../../test/openbugs/testdata/expiry/after-an-outage-keys-are-read-past-their-pxat.py).
