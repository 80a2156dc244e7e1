# One `Prepare` leaves a disk that crashes every voter which surveys it

**Found by** the outside review of `6876a3c`.

**How it showed.** A review had a voter store a ballot that named slot 5. After every restart, its honest answer to a survey killed the coordinator.

**Cause.** `message.Parse` checked no field, the ballot was stored as it came, and the survey indexed by its slots.

**Fix.** `Parse` walks every decoded message and checks each process, incarnation, seat, summary and snapshot head in it, so a new field is covered too. No ballot is promised unless each process is in its own slot, and a bad one that is already on a disk is skipped.
A promiser also takes `BeginEra` only from its coordinator, and a founding only from one of the five, where it took both from any holder of a certificate.

A fuzzer has a thief overhear a simulated group and send altered copies. It found two more faults: a sender's slot of 7 was repeated in a reply, and a founding at index 0 broke a member's invariants.

**Fixed later.** A thief that had been given a seat could still crash the others with the contents of a log entry. See [that bug](a-seated-thief-crashes-its-group.md).

**Cost.** Messages in JSON are walked once more. Raft's are not.

**Tests.** `TestAMessageThatCouldCrashOrExhaustItsReceiverDoesNotParse`, `TestABallotThatAnOlderBuildStoredUncheckedIsIgnored`, `TestOneCertificateCannotBeginAnHonestRollCallsEra` and `FuzzAThiefsMessages`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
