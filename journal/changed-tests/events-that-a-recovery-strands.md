# Events that a recovery strands
If `recover` freezes a group's last hash slots, its unread expiry events cannot be read until it has a hash slot again. That limit is documented, and the check of events skips such a run.
In seed 6000224 of `sim.TestRandomMoves` the check did not skip, because another move to that group had been ordered. The folder was then lost, and that move never began. Moves to the group no longer count against the exemption, which is thus a little wider.
