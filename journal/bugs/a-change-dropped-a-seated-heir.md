# `apply` and `widen` dropped heirs that held slots

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** Heirs were turned off while three held slots, or `widen` put the sixth slot on an heir's host. The heirs ran on and `status` passed, but after a power cut nothing started them, and the group stayed down. `widen --host` also chose another host than the one named.

**Cause.** Whoever signs a change brings the heirs in step with it, from the file alone.

**Fix.** Before any change is signed, the groups whose heirs it would drop are asked, and it is refused if one holds its slot. Only a revoked host's heirs go unasked. `widen` prefers the named host, and refuses before it publishes if that does not suit.

**Cost.** Such a change takes one more look. An heir that starts between that look and the publication can still be dropped. `placement` therefore fails any voter that its `muster up` would not start again.

**What failed.** A check in each of the two commands would have missed others, such as the first `host add --for-witnesses`, which takes the witnesses' heirs off the groups' hosts. Our first guard refused whenever a process ran at the heir's address in a group that was down. `TestADeadHostIsRemovedAfterAPowerCutInTheMiddleOfAMove` showed that a moved slot's old process may run there, so the homes must now be silent too.

**Test.** `TestEveryChangeThatDropsAnHeirAsksFirst`, `TestNoChangeDropsAnHeirThatHoldsItsSlot`, `TestAVoterThatItsHostWouldNotStartAgainFailsPlacement` and `TestTheSixthSlotsGoOnTheHostThatIsNamed`.
