# An old voter's refusal of a question

The test of that open bug is now `TestAnOldVotersRefusalOfAVerdictFailsNoCall`. It has the same faults and calls, and any error now fails it.

A second reader checked this, and found it stricter: only the excuse for the error is gone.
