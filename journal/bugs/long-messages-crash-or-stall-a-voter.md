# One certificate can crash or stall any voter of its group with long messages

**Found by** the outside review of `6876a3c`.

**How it showed.** In a review, two rosters with an address of 9 MiB made a voter panic on its own answer, and the thief then got its seat. Two answers of five million `{}` took a leader to a gigabyte.

**Cause.** Addresses were kept at any length and repeated. Up to 16 MiB of JSON from any holder of a certificate was decoded on the loop, as often as it came.

**Fix.** An address has at most 260 plain characters. A message is bounded in length and in its number of values before it is decoded, and so is Raft's protobuf.
The processes of one slot that have no part in the group share about 500 messages or 10 MB a second, and 17 MiB of buffers.
A summary of a disk is cut to fit those bounds, or else a thief could silence a voter by filling its disk with ballots.

**Taken back.** At first every process paced its strangers. By reading, a claimant on an empty disk would then have fallen behind a busy leader's messages to its predecessor, so only members pace them.

**Cost.** `Summary` has a new field that says that it was cut, which older builds ignore. A second reader found that the cut [made a group need `recover`](many-failed-roll-calls-need-an-operator.md), and that is fixed.
A thief who floods can delay an honest claimant of the same slot.

**Tests.** `TestAMessageThatCouldCrashOrExhaustItsReceiverDoesNotParse`, `TestTheLargestHonestAnswerParses`, `TestASlotsStrangersShareAnAllowanceOfTime` and `TestASlotsStrangersCannotEachHoldAnUnfinishedFrame`.
