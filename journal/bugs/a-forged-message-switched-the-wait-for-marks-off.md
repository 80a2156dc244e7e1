# One forged message could switch the wait for marks off

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader of [the rule that passes held writes](a-held-write-stopped-a-whole-group.md) found these by reading, and then showed them in the simulator. No honest voter sends either message.

**Cause, in a greeting from an impostor.** A leader's greeting says which keys the unmarked writes touch. A voter believed it if it named a seated sender, and did not check that the process was that sender.
So a thief with one certificate and no seat could say that they touch nothing, and a restarted voter then showed clients a write that had no mark.

**Cause, in an append that Raft refuses.** A voter noted how much of the log is marked, and how much is to be passed, before Raft had looked at the append. One append that named a distant index
had a leader acknowledge every later write with no mark, or answer every later write with `UNKNOWN`. That lasted for as long as the process ran, long after the sender had been shut out.

**Fix.** The sender of a greeting is now judged as the gate judges it. A voter forgets whatever it has heard about entries beyond its own log.

The second message takes a seat, and [a seated thief is believed](a-seated-thief-is-believed.md) in other ways. It can still have the writes that are in a voter's log at that moment taken for marked.

**Cost.** A voter that is far behind learns how much is marked with the entries, and no sooner.

**Tests.** `TestOnlyASeatedVoterSaysWhatUnmarkedWritesTouch` fails without the first fix, and all four cases of `TestARefusedAppendNeitherClearsNorPassesLaterWrites` without the second.

Another reader checked both fixes by reading, and found no fault. A voter's log has an append's entries before the indexes are cut back to it, so an honest leader's word is kept.

**Since then** witnesses have replaced marks, and the test is `TestNobodyIsToldOfAWriteUntilItHasAReceipt`.
