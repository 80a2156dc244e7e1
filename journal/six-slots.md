# Witnesses of six slots: four commit, and five restart
<!-- topic: the protocol -->

## The problem
After a power cut, one dark host of a witness kept all its groups down until an operator ran `site lose`. That breaks promise 4, and in a large fleet some host always stays dark.
[A restart from fewer slots](short-restart.md) had been rejected, since it gives up the promise that two of a witness's disks may go back.

## The options
If W slots of n commit and R restart, two may be unsound only if W + R − n > 2. Two restarts exclude each other only if 2R − n > 2.

| option | why not |
|---|---|
| five slots, W=3, R=4 | It bears only one unsound slot |
| five slots, W=4, R=4 | It is safe, but a zone's loss stops it |
| **six slots, W=4, R=5** | chosen. It needs a sixth host, and a round takes four syncs for three |
| one witness of nine, W=R=6 | It does without a dark zone, but one restored zone is three unsound slots |
| a wait for a fourth slot, on top of Raft's three | Three old voters go on electing and seating until they have a fourth. A mutant of the model loses a write so |

No layout of five hosts can do it, and none of three zones for a dark zone. [The proof](../docs/limits.md#a-dark-host-or-zone) is one for both.

## How it is built
- **The shape is a value,** and each count asks `Commits` or `Blocks`. Those are both three of five, but four and three of six. `Blocks` is for "waiting cannot help", for a ballot that may be forgotten, and for slots whose logs outvote a trial's. With `Commits` there, three honest disks would no longer have latched against two from a trial.
- **Arrays have room for six, and their JSON leaves out a sixth that is zero.** So a group of five stores and signs the same bytes, and 200 seeds of the simulator ran exactly as before. Slices would have made every loop right by itself, but a roster is copied by value, and a hostile length would have needed a check at each use. The price is that a loop must range over `All()`. The first run failed on one that did not.
- **The ballast** keeps Raft unforked. Without it three of five would commit while a slot is vacant.
- **A slot that is left out counts as unaccounted for,** or three copies could restart beside two others.

## From five to six
The first plan was to form new witnesses beside the old, and let each leader move its records by drop, join and use. That needs retired witnesses in `fleet.toml` and every command, and twice the processes meanwhile. And no leader moves the closed record of a retired group.

So a witness is widened in place. One entry adds an absent sixth voter and the ballast. Neither ever answers, so every new quorum contains an old one, and the step needs no joint consensus. An ordinary handoff does the rest. The leader proposes it when a process claims the slot, so `muster widen` only publishes the addresses and waits.

The trap is a log that has that entry although three slots went on without it. A roll call that believed it would leave out one of those three. So the sixth counts in no roll call until a handoff has seated it. `spec/widen.pml` loses a write without that rule.

The simulator found three mistakes. A claimant on another slot's disk widened the group and was then refused, which left four of five needed for good. And a `recover` that was planned by the sixth process, before it had a slot, was never obeyed. The third took 3,000 seeds: a sixth process that rightly waited, since another slot was refused, did not say why.

## What the large search found
The search with three terms and two unsound slots had never been finished. It ran at 35,000 states a second, and by the five-slot model's growth had some 150 million to visit. Two sound reductions took the search with one unsound slot from 9,696,269 states to 1,639,600. A call is given up once more slots are ahead of it than it can leave out or bear, and of two equal slots only one takes a step.

**After 22 million states it broke `one_author_a_term`.** Two slots promise through copies, and are then rebuilt by handoffs of the old era, which the model took to forgive the promises. The call founds its era. Those two old disks, the slot that was left out, and two restored disks then promise the same term again. With five slots the third promiser of the first call would have been asked. Two terms show it too, in 4,194 states, once a sound promise may end a waiting twin. The model had forbidden that by accident.

At first no rule was added. The model counted a disk that a founding has superseded as unsound, with an argument that the old reading loses no write.
A second reader, also a model, rejected that. The manual calls a rebuilt slot sound once it is seated, so each call is within the stated limit, and five slots come through the same faults.
And the argument covered only equal terms. If the second call's term is lower, the first founding outranks the writes that follow, and only seals and outvoting stand in its way.
`TestARollCallOfSixDoesNotOutlastHandoffs` made the production code found one era twice. It takes two copies and then two restored disks, so no crash or partition does it.

**The rule is that a witness's roll call is abandoned if a log has changed since the survey,** as an operator's already was. Both handoffs end after the survey, so the second seat entry is new, and is on a sound promiser.
It holds for five slots too, since a witness can be widened between a survey and its promises. It costs one more attempt, after the promisers' timeout, when a log has grown in between. With it the old reading holds, in 539,956 states. The mutant `LOGS_MAY_GROW` lacks it.

With the assumption, the search held, in 49,751,020 states and 40 minutes. Most were calls for a term that already had its entry, which can finish only if a handoff lowers some slot's term. So the model now asserts that no such handoff exists (`no_stale_handoff`), and gives those calls up.
**That leaves 513,927 states and 33 s.** It still finds the counterexample above. The five-slot search fell from 1,747,028 states to 108,624.

## A second reading, and roll calls of both shapes
Another model read `LOG_HAS_GROWN`, which gives a roll call up once handoffs have twice rebuilt a slot that promised it, and found it sound. Raft allows one change of configuration at a time, so the second seat entry is written after the first has committed, and so after the survey.
Four of the five other slots store it, so at least three promisers do. One unsound promiser is the slot that is being rebuilt, so at least two of the three are sound, and their logs have grown.

`WIDEN` in `rollcall.pml` now lets roll calls of five and of six overlap a widening. It holds with two terms (6,060 states) and three (1,661,597). Without the rule on logs it fails, so a witness of five does need that.

`widen.pml` had been searched only with three terms, and **lost a write with four.** The fault was the model's. It let three slots elect on any log that was still widening, even one from which the sixth had been seated.
Such a log has the entry that retires the absent sixth, and Raft sends that with word that the widening is committed, so its holder needs four. The model now has that step, and holds with three terms (1,076,362 states). With four it ran out of memory at 114 million states, with no violation, so that is not checked.

## What it costs
Four groups on one machine of 32 cores, at 20,000 commands a second, in alternating runs of `measure --fleet 4 load`, without and with `--six-slots`:

| slots | write median, ms | p99 | voters' cores |
|---|---|---|---|
| five | 5.0, 4.5, 4.9, 4.3 | 10.5, 7.6, 8.8, 7.2 | 5.75, 5.75, 5.77, 5.58 |
| six | 5.3, 4.6, 4.7, 4.8 | 10.7, 8.0, 8.5, 8.4 | 5.98, 5.85, 5.86, 5.83 |

The mean median rises by 0.2 ms, which is within the runs' spread. That was loopback. Across three zones a quorum of four needs two voters outside the leader's zone, where three needed one.

These are power cuts in which each of six witness hosts stayed dark in turn, on four cores of a busy machine.

| fleet | until all others were ready, s |
|---|---|
| two groups under load, on ext4 that drops unsynced data (`dark-host-ext4`) | 2.6, 1.9, 2.0, 2.8, 2.2, 2.4 |
| 40 idle groups, whose processes were only killed | 15.4, 14.6, 18.9, 16.4, 15.0, 13.0 |

The aim was 15 s for 40 groups, under load and on ext4. That has not been shown. With the outside check's load, four cores took 30 s just to start the 207 processes. All were seated 2 s after the last had started, but its probes ran out of time.

## What remains
- Two dark hosts still keep a witness down, and so does a third voter that restarts beside them. It now waits for one of the two.
- `migrate`, and `init` on shared hosts, give five slots. The rules for shared hosts count to four of six, which two scenarios check, and no model.
- No real cluster has run the manifests with six, nor `widen` there.
- `TestRandomOfSix` passed 3,000 seeds, and `TestRandomWidening` 4,000. Two of 2,000 of `TestRandomWithWitnessesOfSix` failed by [a mistake of the simulated operator](changed-tests/the-random-operator-names-no-live-witness.md).
