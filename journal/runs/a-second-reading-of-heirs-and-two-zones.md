# A second reading of heirs and two zones

A model that wrote none of them read this release's changes to the protocol and the models, and tried them in the simulator. It ran no real process. Seeds began at 900001.

| what | how | result |
|---|---|---|
| attested logs | 2,000 seeds with restarts, restores, copies and heals around the recovery | no loss went unreported. 659 went on from an attested log at once |
| a witness that was given up | read, then one scenario | [another group's era could hide a fork](../bugs/a-healed-cut-latched-the-zone-that-had-gone-on.md). Fixed |
| heirs | 3,000 seeds, of which about a third have a data group | no loss, fork or double seat. [Some heirs found no leader](../bugs/an-heir-could-not-find-a-leader-whose-name-was-taken.md) |
| the fenced wait, at 2 s, 5 s and a minute | 1,000 seeds | one [false alarm](../changed-tests/attestation-in-a-shared-survey.md) |
| `RETIRING` in `widen.pml` | 2,200 seeds of widenings, with one more invariant: no seated voter ends a turn with two changes unapplied | it held. So whoever has the retire entry has applied the widening, and needs four votes |
| backlogs, and followers' notes | read; 1,600 seeds in two sites, 600 with tight limits, 400 with large logs | four more of that false alarm |

The simulator has no `site lose`, so opposite commands were tried only at a witness. `widen.pml` is still unchecked with four terms, and `twosites.pml` has one group.
