# A shrink latched the groups that lingered

**Found by** an older test, on the day that shrinks began to close records.

**How it showed.** During `--linger` the emptied groups were latched, so another operator's `host remove` was refused.

**Fix.** Their records are closed after the wait, just before `fleet.toml` is written.

**Test.** `TestAShrinkPutsNoVoterBackOnAHostThatWasRemovedMeanwhile`.
