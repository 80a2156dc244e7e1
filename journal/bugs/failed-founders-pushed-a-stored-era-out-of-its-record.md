# Failed founders pushed a stored era out of its record

**Found by** a developer (a model), with seed 25 of `TestRandomMoves`, after other changes had shifted its timing.

**How it showed.** A group with three sound slots said that its logs had forked, and latched.

**Cause.** Two disks had an era that had sent no note. Over 32 founders then took the record and died. Each Take spared only the era that it went on from, so one from an older log, or none, dropped the stored era.

**Fix.** From feature level 6 a record never drops the last era that any founder has gone on from.

**What failed.** The first guess was that one later Take is enough. A scenario showed that it is not.

**Cost.** One of the 32 places. An era that no founder has gone on from can still be dropped, which takes a `recover`.

**Test.** `TestTheLastEraThatAFounderWentOnFromStaysGranted`, and that seed.
