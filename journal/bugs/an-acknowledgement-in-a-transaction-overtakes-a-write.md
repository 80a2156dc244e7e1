# An acknowledgement in a transaction overtook a write

**Found by** a reviewer (a model), by reading.

**How it showed.** A write to a frozen hash slot got `TRYAGAIN`, and the transaction behind it discarded the event.

**Cause.** Only a lone acknowledgement waited for earlier writes.

**Fix.** `EXEC` waits in the same way.

**Cost.** One more round for such a transaction behind a write.

**Test.** `TestAnAcknowledgementDoesNotOvertakeAWriteThatMeetsAMove`.
