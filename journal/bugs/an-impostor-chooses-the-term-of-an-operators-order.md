# An impostor can choose the term of an operator's order, and so end its group

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader tried an impostor in a restore. It had one voter's certificate, answered at that dead voter's address, and gave a term just below 2^63 in its status.
`muster restore` ordered a roll call above that term, and the four honest voters promised it. In the simulator, five voters that had promised such a term dropped each other's answers from then on, so no survey could find them.

**Cause.** [The ceiling on terms](one-certificate-uses-up-the-terms.md) made an exception for an operator's order. But the command takes the order's term from a status, or from the plan of whichever process answers its survey. So the signature does not vouch for it.

**Fix.** A voter refuses an order whose term is more than 2^20 above the ceiling, and says that a host may be stolen. That leaves room for a `recover` of a group that a thief has taken to the ceiling.
The rule is in the voter, so it covers `form`, `recover` and `restore`, and the commands of older builds.

**Cost.** None for a group that is not attacked. The impostor can still stall the command, until its host is revoked or its process is stopped.

**Tests.** `TestAnImpostorsStatusCannotHaveARestoreUseUpTheTerms` with real voters, and `TestAnOrderThatAThiefPlannedCannotUseUpTheTerms` in the simulator. Both attacks succeeded before the fix.

**A second reader** looked, by reading, for an honest order that is refused. No clock can give one a term above 2^62, and one for a group at the ceiling adds 2^16, which is within the margin.
