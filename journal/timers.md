# Which adaptive timeouts beat a constant
<!-- topic: failovers and restarts -->

## The problem
Each failure that had been found had earned a rule of its own. A follower's wait for its leader had five adjustments, a learner had four timeouts, and none could be set.
They interacted: two of the four open failures of the last search of seeds were one timer overruling another. So each rule had to beat a constant, or go.

## A follower's wait
The old wait was 70 ms, raised by the longest recent silence, by the leader's own lateness, by the age of its load, by a run of lost leaders, and by the follower's own stall.
To keep its silences from teaching the followers, a busy leader also promised each a message every 36 ms.

The new wait is 140 ms, and doubles from the second lost leader on (56e831c; the old rules are in its parent, 13c4525). They ran in turn, three times each, on a 32-core EPYC virtual machine:

    taskset -c 2-9   measure --secure gap stop --plain --rate 2125 --trials 2 --duration 30s --sessions 5000
    taskset -c 12,13 measure --secure --fleet 4 gap stop --plain --rate 8500 --trials 2 --duration 30s --sessions 5000
    taskset -c 16,17 measure --secure --fleet 6 costs --plain --duration 20s --clients 20 --sessions 5000    # three at once, on other cores

| | five adjustments | 140 ms |
|---|---|---|
| a frozen leader, with cores to spare: gap, ms | 86, 92, 103, 103, 107, 111 | 156, 157, 160, 161, 163, 164 |
| the same with four groups on two cores | 189, 204, 388, 411, 421, 537 | 169, 170, 171, 174, 178, 191 |
| six groups starved on two cores: elections in nine runs, not counting the first or handovers | 17 | 17 |
| and write p99, ms | 77 to 498 | 91 to 369 |

The constant costs 60 ms where failover was already quick. On a busy machine it is far better, which was not expected: there the adaptive wait had grown, and prevented no election by it.
The doubling stays, because without it `sim.TestLeadershipSettlesIfEveryLeaderStalls` elects a leader for every stall. One thing is lost: if a whole machine stalls for over 140 ms, and its leader runs last, there is now an election.

A single wait for busy and light leaders alike was considered and not built. A light leader speaks only every 50 ms, so a stall of 90 ms would depose it.

## A learner's timeout
A learner had one timeout for silence, a short one if its own restart claimed the slot, one for a claimant that an operator had named, and one for a group that could not do without the incumbent. Each doubled in its own way.
Now there is one (ced4681). The last two cases became "another process wants the slot", and an operator's order only forgets what earlier learners had earned.

- **Starting it at one second for everyone** would have removed the last special case. It was not built: a learner is silent while it reads its log, and a large one would be abandoned once or twice at each restart.
- **Twice the last timeout, or the estimate if that is more,** failed `sim.TestAnEmptyDiskThatIsSlowToListIsRebuilt`. Each attempt leaves a subdirectory behind and makes the next slower, and the doubling never caught up.
- **The estimate plus all that has run out before** passes. It doubles whole if the estimate is constant. Roll calls now use the same rule.

## The rules that stay
Each of these has a mutant in `tools/mutants` that puts a constant in its place, and a scenario that then fails. None was timed on real machines for this entry.

| rule | with a constant |
|---|---|
| timeouts grow with this process's syncs, and with what the other says of its disk | a voter whose log takes two minutes to read does not rejoin in time |
| a leader compares the voters when its rounds are late | a leader on a slow machine stays; [that took a fleet's p99 to 60 ms](slow-leaders.md) |

## Asking does not schedule
`due(t)` used to set the next wake-up as a side effect, so a call that `&&` skipped was a lost timer. Now questions are pure, and one function sets the next turn (b21eeea).
It times exactly only what a client waits for, and polls every 20 ms while there is no leader. A list of every deadline would have been exact, but would have repeated each rule a second time.
The first version left an idle leader's comparison of the voters without turns, which a scenario caught.

## The setting
`suspect_after_ms` scales the heartbeat and the elections. The waits that must outlast an election grow with it, and never shrink.
`sim.TestThePromisesHoldWhateverTheTiming` draws every value for every process, from nothing to 100 hours. It has found no broken promise. With a value of zero a voter may ask for turns without end, which that test allows.
