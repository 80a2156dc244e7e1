# Conditions by date missed a write

**Found by** an independent tester of standards (a model).

**How it showed.** A reader got 304 to `If-Modified-Since` for a record that had changed, and its DELETE with `If-Unmodified-Since` removed the newer write.

**Cause.** Two writes may share a second. And a write was dated when its headers came, so one that was held up moved `Last-Modified` backwards.

**Fix.** No reply has `Last-Modified`. `If-Modified-Since` is ignored, and `If-Unmodified-Since` fails for whatever exists. Dating a write later would not do: a failover, or another gateway's clock, moves it back as well. Nor would ignoring `If-Unmodified-Since`, which would drop a caller's guard in silence.

**Cost.** Callers must use ETags. [Two tests changed](../changed-tests/no-condition-by-date-holds.md).

**Test.** `udsf.TestNoDateHidesALaterWrite`.
