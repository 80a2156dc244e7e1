# The frozen proxy's repeats are unordered

The outside check's scenario `proxy-freezes` did not finish. It pipelines 16 pushes to several groups, loses their replies, and waits until all have been applied.
An ordered connection sends a write to the next group only after the last reply, so the scenario waited a minute for each in vain.
That connection is now unordered, so all 16 are in flight, as was meant. The check itself is unchanged.

**Second reading** (a model): as strict, by reading. Its assertion is unchanged.
