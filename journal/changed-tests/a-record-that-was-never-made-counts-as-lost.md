# A record that was never made counts as lost

[A grow's new rule](../bugs/an-unfinished-shrink-holds-up-a-grow.md) made that exception needless, as its surviving mutant showed. It is deleted, with its two mutants.

`TestAListedRecordThatIsMissingIsTakenForLost` has a new name, and expects the cautious answer in that one case. The scenario of the dying founder is unchanged.

A second reader (a model) found it as strict: the same four cases, each with an exact answer.
