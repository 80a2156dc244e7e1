# A stray blank made a third zone

**Found by** an independent tester of ordinary trouble in the field (a model).

**How it showed.** Hosts that came from a file with Windows' line ends were in `east`, `east\r` and `west\r`. `status` said that the fleet could lose a zone, and it could not.

**Cause.** Nothing checked a zone's name.

**Fix.** Names are trimmed, and two that differ only in blanks or case are refused, in flags and in an edit of `fleet.toml`. A fleet that has them already still starts.

**Cost.** None.

**Test.** `TestAStrayBlankMakesNoZone`.
