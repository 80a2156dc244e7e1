# A fully answered connection counted as given up (open)

**Found by** a tester (a model), on real processes.

**How it showed.** A pipeline of `INCR k`, `GET x` and `INCR k` met a pause of 150 ms. Its program read all three replies and closed at once.
The next `INCR k` got `ERR RESENT` in 5 of 24,880 cases, and in none of 4,880 where the program closed 200 ms later.

**Cause.** A job fills its reply's place in `conn.run`, and only then calls `jobs.end`. A hang-up between the two finds an open job, and a program that has been silent for 100 ms.

**Why it is open.** The suggestion was that `parting` and `noteGivenUp` go by the outbox's unfilled places, and not by open jobs. It was not built, since by reading it is not enough:

- If the last job is a write, `pipelinePrints` still lists it as unanswered, and `noteGivenUp` counts that whether or not anything was owed.
- An outbox that has stopped sending has no places, and a place that is filled with nil has no reply. Both must still count as owed.

A mistake there would apply a resend twice, which is worse than this refusal.

**Test.** `TestOpenBugAProgramThatReadEveryReplyCanCountAsHavingGivenUp` holds the moment open by filling the last place itself.
