# A large pool took minutes to free its values

**Found by** an independent tester (a model).

**How it showed.** Four million sessions expired together. A minute later half of their addresses were still in use, and the last was free after two and a half minutes.

**Cause.** A sweep looked up, revoked and released 1,024 values at a time, one step after another, and then rested for up to 20 s.

**Fix.** A sweep that finds over 131,072 values unused has eight pipelines under way, and rests for only 250 ms. It does not hurry while some group fails to answer, since all of that group's values then look unused.

These are single runs, with both groups and their witnesses on four cores of a busy machine, which the sweep kept about 85% busy.

| | all four million were free after |
|---|--:|
| eight pipelines | 82 s |
| and a rest of 4 s | 66 s |
| and the values in order, which I had expected to spare cache misses. It was not kept | 67 s |
| **eight pipelines, and a rest of 250 ms** | 56 s |

**Cost.** While it hurries, other clients' writes to those groups wait behind up to 8,192 of its own.
The pool's leader limits it to about 100,000 values a second on that machine, so many more than four million that end together still take over a minute. That would need an op which revokes or releases a whole page.

**Test.** `sweeper.TestASweepThatIsFarBehindFreesAPoolsValuesOnAllItsConnections`.
