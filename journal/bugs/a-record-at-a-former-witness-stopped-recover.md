# A record at a former witness stopped `recover`

**Found by** seed 7006862 of `TestRandomWithWitnesses`, at `dce9c378`.

**How it showed.** A group went from two witnesses to one, which then lost its records. The group latched, and `recover` said for ever that it and the group saw different records.

**Cause.** The command reads every witness, and found the record that the group had dropped. The group reads only the witnesses that its settings and its logs name.

**Fix.** The plan allows for that difference if the group sees no record, and the other one is in no whole set. A whole set there still stops it, since an era could be serving on it. The operator must then give the group that witness again.

**Test.** `TestARecordThatWasLeftAtAFormerWitnessStopsNoRecover`.

**A second form** was found by seed 711000083 of `TestRandomMoves`. The remaining witness was recovered from three disks, and its record in doubt was behind the dropped one, which the command therefore chose.
The plan now allows for the difference whenever neither sees a whole set. `TestARecordInDoubtThatIsBehindADroppedOneStopsNoRecover` shows it.
