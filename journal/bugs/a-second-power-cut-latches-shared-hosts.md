# A second power cut latches witnesses that share hosts

**Open.**

**Found by** a second reader of [a run's alarms](../runs/the-alarms-of-five-scenarios.md#hosts-back) (a model), in the simulator.

**How it showed.** The power failed again just after a roll call's first promise, and the witnesses latched in 41 seeds of 60. Nothing is lost.

**Cause.** `quorumLacksAPromise`: one disk has a ballot, and three of its promisers have no promise on theirs. They may have promised, founded the era, saved writes, and been restored.

**Why no rule over today's disks can mend it.** In one run all five promise, three install the founding and give receipts, the power fails, and those three are restored to just before their promises. In the other the power fails before those three promise. The disks have the same bytes, and promise 5 forbids a restart in the first.

**What might.** An era is founded only once every promiser has been rechecked. If each stored that before it answered, a disk with a promise and no recheck would show that nothing was founded.
That was not built. It adds a sync to every roll call, and a field that release 7 never writes, so its absence proves nothing in a mixed fleet. It also rests on one disk that may itself have been restored, and needs a model. A mistake would lose writes, to spare an operator one command in a layout that must be asked for by name.

**Test.** `TestOpenBugASecondPowerCutEarlyInARollCallLatchesSharedHosts`.

**A second reader (a model) found the argument sound, and no proof of a limit.** It holds for today's disks, if the other two hear nothing after their promises. But it leaves open a fix that stores more, as described above, and says nothing of a power cut while a witness replaces a voter. The bug stays open.
