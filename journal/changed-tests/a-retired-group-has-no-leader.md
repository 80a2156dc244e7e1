# A retired group has no leader

The `resize` drill picks a group whose voters are ready, waits for its leader, and kills or freezes that. In one run on a crowded machine, the shrink retired group 3 between the first two steps.
Its voters logged that their records were closed, and the drill then waited 90 s for a leader that rightly never came. The history held.

For a group that is being retired, that wait now also ends with the command. If the group had instead lost its leader too soon, the shrink could not finish, and the drill still requires that it does.
The faults, their timing and the seed are the same.

Separately, `TestBesideAnOlderVoterListingsWorkAndTheNewWritesAreRefused` now begins the upgrade before it starts the old voters, since a new leader [otherwise answers nothing](old-voters-restart-before-an-upgrade.md). A second reader found that only its set-up changed.

A second reader found the drill as strict, from its diff.
