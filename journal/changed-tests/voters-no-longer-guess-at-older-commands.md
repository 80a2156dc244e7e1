# Voters no longer guess at older commands

A voter remembered the last plan that it had shown, and refused an order that a `muster` of `939c3e24` or earlier would have made from it. Only those programs needed that, so it is deleted, with its two mutants.

`TestOneDiskFromATrialOfTheSnapshotsDoesNotOutvoteFour` and `TestRecoverDoesNotChooseBetweenHistories` each lose the three lines that played such a command. Their checks of today's command are unchanged.
