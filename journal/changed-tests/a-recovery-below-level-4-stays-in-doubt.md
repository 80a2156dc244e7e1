# A recovery below level 4 stays in doubt

- In `recovery.TestARepairDoubtsEveryHashSlotThatALossMayHaveReached`, the rosters of groups that were recovered at level 4 now carry the note that such a founding makes. The expected doubts are unchanged, and two cases without the note are new.
- The open bug of a group that is upgraded before its repair became one of those cases, and a test on real voters.
- `formats.TestConstants` leaves the new field out of its order of the first release, whose signature is unchanged. The other golden files gained the new fields.
- The audit's operator gives `--take` when a repair asks for it. No check changed.

A second reader checked this by reading. The expected doubts are the same, and the open bug's case now requires the doubt that it lacked.
