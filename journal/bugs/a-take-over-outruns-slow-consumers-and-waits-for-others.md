# A take-over outran slow consumers, and waited for unrelated ones

**Found by** two independent testers (models).

**How it showed.** A consumer that took 10 ms for each handover missed 18,000 of 50,000. Twenty-four prompt consumers of 5,000 sessions of 4 KiB missed about 8,000.
And beside a consumer of other keys' creates, which was far behind, a take-over that needs 0.3 s was a quarter done after 20 s.

**Cause.** [The pacing](a-take-over-outruns-a-live-consumer.md) was decided once for each step, by the whole buffer, and never fell below one session a round.

**Fix.** From feature level 8 the store decides before each handover, by the bytes that its events would add to each feed. A step may hand over nothing, and the Go client then pauses for 50 ms.
A handover that no consumer has selected never waits. Where others have filled the buffer, the take-over's own consumers may still have a sixteenth of it unread.
A consumer counts as working for six seconds after any acknowledgement, where it was two after one that made progress, since the manual allows five for a page.

With no least pace, two things could have held a take-over for ever. One is a consumer that ordinary writes outrun, so one that is missing events already is not waited for.
The other is a group that waits while it takes one of the client's 32 places, so `FenceOwner` now calls up to 1,024 groups at once.

**Not chosen.** A consumer could count as working for a minute, as one of expiries does. But the failed instance usually has a consumer of its own, which would then hold up its heirs for that minute.

**Cost.** Once a group has 24 MiB of events unread, its take-over goes at its slowest working consumer's pace, and a consumer that has just stopped holds it for up to six seconds. The owner is fenced at once all the same.

**Tests.** `session.TestATakeOverWaitsForAConsumerHoweverSlow`, `session.TestOneStepOfATakeOverFitsTheBufferOfManyConsumers`, `session.TestATakeOverDoesNotWaitForAConsumerOfOtherEvents`, `session.TestATakeOverEndsBesideAConsumerThatHasStoppedOrCannotKeepUp`.
