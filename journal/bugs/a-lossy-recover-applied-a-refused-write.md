# A lossy `recover` applied a refused write

**Found by** seed 730007547 of `TestRandom`.

**How it showed.** A deposed leader saw its entry overwritten, and answered `MOVED`, which means "not applied, for certain". A `recover` then went back to a disk that still had the entry, and applied it.

**Cause.** "This era will never apply it" was taken for "nothing ever will". The refusal even waited for a receipt, so that no tail could bring the entry back. But an operator's founding can give that receipt up.

| option | outcome |
|---|---|
| a founder drops the entries that its log does not show as committed | rejected. A log's commit index lags, so that drops saved writes |
| the old leader proposes the write again, through its successor | not built. It needs forwarding, and the first entry could still come back in place of the second |
| a write that has been in an entry gets its result or `UNKNOWN` | chosen. It also deletes the wait for a receipt, and the rule that no round may begin during that wait. Reads are still redirected |

**Cost.** A stock client now sees `UNKNOWN` for the writes that a cut-off or paused leader had proposed and not replicated. It already did if the leader died, or stayed cut off for three seconds. A planned handover commits what was proposed, so it costs nothing. The Go client and the proxy repeat such a write under its ID.

**Tests.** `TestALossyRecoverAppliesNoWriteThatWasRefused`, and `spec/witness.pml` with `REFUSALS`.

## Seed 740007332 was something else

It was filed under this bug. A delete got `UNKNOWN` in era A, where it stayed uncommitted. Its repeat got `CONFLICT` in era B. A `recover` gave up era B, and went on from A's log, with the delete. No refusal was involved: the plan had listed the entry that said `CONFLICT` as lost.

**That cannot be fixed.** Let the surviving log end with the first attempt. In one run it committed and was answered, and in another it was overwritten and its repeat failed. Every later entry is lost in both, and the records keep only their last tails, so the founder sees the same. Dropping the entry loses, in the first run, a saved write that the plan said it would keep. `TestALossyRecoverVoidsTheFailureOfARepeat` shows it, and it is in the limits.

The referee [had two faults](../changed-tests/overwritten-writes-stay-in-doubt.md) that the seed showed.
