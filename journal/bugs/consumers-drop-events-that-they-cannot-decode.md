# Consumers acknowledged events that they could not decode

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** After one field changed its type, `Consume` and `ConsumeEvents` gave none of 20 expiries and no error. The older program then got none either.

**Cause.** Without `Undecodable`, such an event was skipped so that it would not block others.

**Fix.** Without it they return `ErrUndecodable` and do not acknowledge the page, as without `Missed`.

**Cost.** A consumer that meets other programs' values stops until it is given a prefix or an `Undecodable`.

**Test.** `TestAnEventThatDoesNotDecodeIsKept`, `TestAValueThatDoesNotDecodeBlocksNoOtherEvent`.
