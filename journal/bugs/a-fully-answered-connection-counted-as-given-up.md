# A fully answered connection counted as given up

**Found by** a tester (a model), on real processes.

**How it showed.** A pipeline of `INCR k`, `GET x` and `INCR k` met a pause of 150 ms. Its program read all three replies and closed at once.
The next `INCR k` got `ERR RESENT` in 5 of 24,880 cases, and in none of 4,880 where the program closed 200 ms later.

**Cause.** A job fills its reply's place in `conn.run`, and only then calls `jobs.end`. A hang-up between the two finds an open job, and a program that has been silent for 100 ms.

**Fix.** The connection counts the replies that it owes, and that count falls before a reply can be read. It does not fall for a reply that is nil, nor once the connection has departed.
`parting` and `noteGivenUp` go by it, and if nothing is owed no write counts as given up. So they decide as they did whenever the job happened to end first.

**Not chosen.** To go by the outbox's unfilled places is not enough. `pipelinePrints` still lists a last write as unanswered. And an outbox that has stopped sending has no places, though its replies are owed.

**Cost.** Two atomic additions for each command that has a job. They were not timed.

**Test.** `TestAProgramThatReadEveryReplyHasNotGivenUp`. The tester's script, run beside the old build on a busy machine, had 0 refusals in 25,800 cases, against 6 in 25,560.
