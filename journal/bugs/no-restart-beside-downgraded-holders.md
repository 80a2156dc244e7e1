# A group did not restart beside holders that had been downgraded

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** With 6876a3c back in group 0 and this build in groups 1 and 2, group 1 had not restarted 90 s after a power cut.

**Cause.** The group's log said that its holders sign their answers. An older build's answer is the same bytes as [a forged one](hints-key-can-answer-no-mark.md), so it did not count.

**Fix.** A voter that needs a signature and gets a plain reply makes a TLS handshake with that holder's peer port. If the certificate is that holder's, and the process does not select the protocol which this build added there,
its plain replies count for ten seconds. A thief of `hints.key` lacks the certificate, and TLS authenticates the choice of protocol.

**Cost.** While a fleet is rolled back, a leader makes a handshake with each older holder every five seconds. That needs TCP between the groups' peer ports. A plain reply can be forged for as long as its holder runs the older build, and for up to ten seconds more.

**Tests.** `TestAGroupSavesWritesAndRestartsBesideHoldersThatWereDowngraded` and `TestOnlyAVotersOwnCertificateProvesThatItRunsAnOlderBuild`.
`TestMixedBuildsHoldEachOthersMarks`, which needs `-against`, now includes the two power cuts that it had left out.

**A second reader** broke the proof. A voter's client port has the same certificate, and selects no protocol either. So a thief of `hints.key` that could relay a connection there from the holder's peer address
could pass any holder off as an older build, and then forge its receipts and its answer of "no mark". The handshake now counts only if it asks for a certificate in return, as only a peer port does.
The case "a client port" of `TestOnlyAVotersOwnCertificateProvesThatItRunsAnOlderBuild` fails without that.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
