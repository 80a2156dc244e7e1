# A refusal suggested that a live host was gone

**Found by** a trial of every command under faults.

**How it showed.** After a power cut one host stayed dead, so its groups were latched. `rebalance` refused, and suggested `host remove --gone` for another host, which was running. That command would have refused in turn.

**Cause.** The message named the first slot that did not serve, and in a latched group none does.

**Fix.** It names a slot that is down, and otherwise points to `muster status`.

**Cost.** None.

**Test.** `upkeep.TestOnlyAHostThatDoesNotAnswerIsSuggestedAsGone`.

A second reader found no fault in the fix, and saw the test fail without it.
