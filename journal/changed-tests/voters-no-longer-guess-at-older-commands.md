# Voters no longer guess at older commands

A voter remembered the last plan that it had shown, and refused an order that a `muster` of `939c3e24` or earlier would have made from it. Only those programs needed that, so it is deleted, with its two mutants.

`TestOneDiskFromATrialOfTheSnapshotsDoesNotOutvoteFour` and `TestRecoverDoesNotChooseBetweenHistories` each lose the three lines that played such a command. Their checks of today's command are unchanged.

A second reader (a model) found both **weaker**, as is the product. The plans of `939c3e24` know outvoted slots but no sides, and that release can still share a fleet with this one.
If its `recover` meets two histories in mid-upgrade, no test now shows that a new voter refuses to give one up unasked. This was read, and not run.
