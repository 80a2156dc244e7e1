# A refused copy made a promise to a roll call that another had overtaken

**Found by** the simulator's random runs.

**How it showed.** Seed 89111683 of `TestRandomWithTightLimits` broke the check `refused-counts`. One coordinator waited for the holders of marks while another founded an era, whose leader refused a copy.
The first then called the roll from its old survey, with a lower term, and the copy promised. Nothing was lost: the voters would not promise, and the recheck ends a roll call in which a disk has been refused since the survey.

**Cause.** A promise was judged only by the storage's own term, which a refusal does not raise.

**Fix.** Storage that has been seated makes no promise to an automatic roll call whose term is not above the era that has refused it. No survey that knew of the refusal would have called that roll.

Seed 88304337 of `TestRandomHandoffsPastHeldWrites` showed the same of a barred copy, in a fleet that rebuilds superseded disks. Empty storage, and storage that such a fleet has not barred, may rightly take part after a refusal. So they still promise, as does a copy that was refused in an era below the roll call's term, and the recheck guards those cases as before.

[A later fix](a-refused-copy-promises-a-roll-call-with-a-higher-term.md) covers those cases too, unless the coordinator is of an older build.

**Cost.** None was measured. Only a roll call that a later era has overtaken loses a promise.

**Test.** `TestARefusedCopyMakesNoPromiseToARollCallThatAnotherHasOvertaken` fails without the fix.

A second reader looked, by reading, for an honest restart that the rule would stop. A winning log that has the refusal's entry gives a term above that era, and an operator's roll call is exempt.
