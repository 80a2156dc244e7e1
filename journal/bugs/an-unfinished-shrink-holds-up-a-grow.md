# An unfinished shrink held up a grow

**Found by** seed 200043930 of `TestRandomMovesWithEvents` at `737668c3`. Seeds 3183 and 610000954 of `TestRandomMoves`, and a reader of the journal (a model), found three more ways to the same state.

**How it showed.** A group with no hash slots latched, and said that a witness had lost its record. A grow then waited until that group was recovered.

- A shrink closed one record, the leader replaced it, and the shrink closed the other and stopped.
- Or that other record's witness lost it.
- A founder on old disks died between making its two records.
- A record missed the shrink, and the closed one was lost later.

**Cause.** A grow founded no group that lacked a record. Its step may be taken long after its census, and the group may have been filled meanwhile.

**Fix.** It takes another census after the survey. If whole records of other groups then have every hash slot, it founds the group on the surviving record. The group can gain no hash slot without a new list of records, which voids the order.
This replaces [the guess that a record was never made](a-grow-waits-for-a-record-that-was-never-made.md).

**Not chosen.** Creating only one record, and taking a set before closing it, would each cure one way of the four. They would also need the witnesses' tickets in every order.

**Cost.** One more census for such a group. If a parcel is frozen for a retired group, and its founder dies too, it now takes `muster recover`.

**Test.** `TestAGrowFollowsAShrinkThatStoppedWhileItsGroupReplacedAClosedRecord`, `TestAGrowGoesOnIfItsFounderDiesBeforeItsRecordAtANewWitness`, `TestAGrowGoesOnBesideARecordThatHadMissedTheShrink`, `TestAHeldUpGrowDoesNotFoundAGroupThatHasBeenFilledAndHasLostARecord`.
