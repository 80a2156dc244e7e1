# A copy is refused, and is then seated when its original dies

**Found by** the outside review of `6876a3c`.

**How it showed.** A copy's status was `refused`. Its original was killed, and the copy became ready. No write was lost.

**Cause.** There were three ways to be refused with no new seal behind the refusal.
1. An earlier contest had ended after the voter wrote a seal and before that was committed. A later copy had both seals, and the voter wrote no third.
2. A copy of the leader that could not reach it refused itself, on the followers' word.
3. A copy of a learner was refused, though only a voter can be given a new seal.

**Fix.** The voter writes a seal for each contest, and keeps the committed one and all since. In the other two cases nothing can tell the copy from a restart if the original dies,
so the copy no longer says that it is refused. It says `waiting`, with the grounds.

The simulator's new check then found a fourth way. A copy of a refused process's directory had the seal with which that process claimed, and the seal became current when an operator named that process.
A refused claimant's seal now counts only for the process that wrote it, until it joins.

A second reader found a fifth. If the copy was made before that process was refused, nothing in it marked the seal. A claimant now adds a new seal in the same write that stores its first refusal, and claims with that.
`TestAnEarlyCopyOfARefusedProcessStaysRefusedOnceThatIsSeated` shows it. A process that brings no copied data [can still be seated later](a-refused-replacement-is-seated-later.md).

Seed 553002171 of `TestRandom` found a sixth, at `44bc7cb0`. An operator named the copied process before any leader had refused it, so it never changed its seal. It was seated and died, and its refused copy was then current.
On barred storage, another process's seal now counts only if that process has promised or joined there. `TestACopyOfAProcessThatIsNamedAtOnceStaysRefused` shows it.
A new seal at the operator's order would not have done, since that seed's copy was made after the order.

**Cost.** One field in rulings, which older builds ignore.

**Tests.** `TestACopyOfARefusedProcessStaysRefusedOnceThatIsNamed`, `TestACopyOfAnUncommittedSealStaysRefused`, `TestACopyThatCannotReachTheLeaderItCopiesSaysWhyItWaits` and `TestACopyOfAWaitingLearnerIsHeldOffUntilThatDies`.
