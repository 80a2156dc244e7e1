# A source that is out of line
In seeds 7003036, 7003277 and 7004276 of `sim.TestRandomMoves`, a group lost all its disks, and was recovered just before another dropped a parcel for it. It then lacked those hash slots, and rightly said that an order to move them on
contradicted what it knew. `muster move` reports that, and `recover` mends it. The `conflict` check now allows that answer from a destroyed source whose map is behind the order. Every run must still end with all groups in line.
- `test/hostile`: it found the leader and then began to count elections, so one in between showed as a wrong reply. It now counts first. Its limits and tries are the same.
