# An acknowledgement overtook a write to a frozen hash slot

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** The write that recorded an expiry got `TRYAGAIN`, the `EXPIRED.ACK` behind it `OK`, and the event was gone.

**Cause.** A move refuses commands one by one as they are applied, and both were in one entry.

**Fix.** On an ordered connection an acknowledgement waits for the writes before it. If a move has ever refused one, it gets `TRYAGAIN` and the connection ends, since the voter cannot tell whether the client had seen that refusal. Holding back every command would have let one frozen hash slot stop a client's others.

**Cost.** An acknowledgement that is pipelined behind a write takes one more round.

**Test.** `frontend.TestAnAcknowledgementDoesNotOvertakeAWriteThatMeetsAMove`.
