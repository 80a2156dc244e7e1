# `recover` refused a group that waited for a lost witness

**Found by** an independent tester of the core (a model).

**How it showed.** One witness was away for 35 s, and the other failed before it returned. No group served, and `recover --dead` said that the group "has a quorum and needs no recovery".

**Cause.** Any voter with a leader ended a survey, and would not stop for an order, even if that leader could answer nobody.

**Fix.** A voter is *stranded* once it has had no receipt for as long as it takes to drop a record. It then answers an operator's survey with its disk, and stops for a `recover`. Each voter judges that by its own notes, so an order that arrives after the witness has returned stops nobody. `recover --all` includes such a group if `--dead` names its witness.

**What stays.** The group does not go on by itself with the witness that returned. Its record there was dropped, so a rival founder need take only the other, and both eras would answer.

**Cost.** Two optional fields in messages. Such a survey makes the leader scan its log.

**Test.** `TestAGroupWhoseLeaderWaitsForALostWitnessCanBeRecovered` and `TestALateRecoverStopsNoGroupWhoseWitnessHasReturned`. The tester's script was rerun with `--all` in place of `--group 0`, since a recover of one group is refused while another that has lost a record goes unchecked.

**An attempt to prove that what stays cannot be fixed.** Witness A is away, and B records the group's last write. In one run B then fails, and A returns. In the other B is only cut off, together with copies of three of the group's voters, which restart with B alone, as they must be able to while A is away.
The group's voters and A see the same in both, and A holds nothing from after it left. So if they go on in the first run, two eras answer in the second. The way out is never to drop a record, and then one witness's outage stops every restart.
The second run needs those copies to find their originals dead, or `roll_call = "fenced"`. Duplicated addresses do that, and the manual promises that only one set of voters answers even then.

**A second reader (a model) found that it does not stand, so the bug stays open.** Its second run cannot happen unaided. [A founder must hear from every witness](../../docs/internals/records.md#replacing-a-record), even one whose record was dropped (`TestARollCallWaitsForADroppedWitnessThatIsStillTheGroups`). So the copies cannot restart with B alone, and one witness's outage already stops every restart, which the proof gives as the price of a fix.
A therefore hears from any rival founder. If a founder had to take the dropped record too, A could tell the two runs apart, and let a leader that nobody has ousted there make a new record. That is a lead, with no model, and a founder would also have to learn that the new record outranks B's.
What is left of the second run is a `recover --dead A` or a `site lose`, after which A returns. A proof might be built on that, but must show that it is no case of [a witness wrongly named as dead](../../docs/limits.md#a-witness-wrongly-named-as-dead).
`TestOpenBugAWitnessThatReturnsDoesNotStandInForTheOther` shows the wait.
