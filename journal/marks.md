# Noticing a rollback
<!-- topic: the protocol -->

**The problem.** Put back all five disks of a group, and it served the old data while `status` said that all was well. From inside, five restored disks
are five restarts. `sim.TestRestoringAllFiveRollsBackButReusesNoFence` had shown that from the start, as a stated limit. Restoring volumes is also
what an operator tries first on a bad night. The rules (`docs/internals/marks.md` at `c3c4afb2`) are in the design; this page says why they are so.

## What a mark says
We compared the candidates in a Spin model, where each loser is kept as a mutant. Each also has a named scenario in `internal/lab/sim/rollback_test.go`.

| a design | what goes wrong |
|---|---|
| a term and an index | a rolled-back group uses both again, and soon overtakes the mark |
| those and the era's founding, with no random ID | one backup restored twice gives the same founding twice |
| one mark to a holder | the rolled-back era's first mark replaces the evidence |
| any committed entry | an entry that a later leader committed can be missing from a log with a higher term (figure 8 of the Raft paper) |
| the leader's term with the index that it inherited | no log covers that, so an honest restart latches |
| a leader judges a mark at once | one that slept through an honest roll call latches on the new era's mark |

The model corrected us twice. Its first version let any committed entry be marked, and failed in 405 states: we had taken the rule about the leader's own term for a guard
against false alarms only. Its second version expected `recover` to write off only what came before it. In fact it writes off every era with a lower number, even one
that begins later from older disks. To lose writes that way takes two rollbacks, of which the first goes unnoticed. We left it, as a stated limit.

## Choices that were argued and not measured
- **Holders are computed, not listed.** A list in `fleet.toml` would leave existing fleets without any, would need an edit at each resize, and would make older builds
  refuse the file. Taking the next five groups is simple, but a restore of a range of groups would take their holders with them. Rendezvous hashing has neither fault.
  Its cost is that an operator cannot choose: on Kubernetes the addresses say nothing of nodes, so `status` can only report holders that share a machine with their group.
- **The holder is not part of the voter.** Marks in the voter's manifest would cost a new file, a rename and two syncs every second on the voter's own thread, and any
  failure there ends an incarnation. A voter also answers nothing while it reads a long log, which is just when a restarting fleet asks. So the holder runs on the
  gossip's goroutine, and overwrites two small files in turn, with one sync. Signatures take the place of checksums.
- **A mark counts only against answers that were given after it was known.** Otherwise a group that gets a leader during someone's survey shows that process a latch for a moment.
  A mark that arrives during a survey starts it again, which costs a second reading of the logs only when the mark is uncovered.
- **The wait for holders begins when the roll call is otherwise ready.** Counted from the start of the outage, it would be over by the time the last slot came up. It is 1.5 s, to
  leave slack under the two seconds that an honest restart may lose. A survey waits for all five holders, since the first to answer may have been emptied.
- **Any seated voter may find a rollback,** not only the leader, because a readiness check already is a linearizable read that a follower can make.
- **A recovery keeps the foundings that it writes off,** for clients alone. Without them every client would be told "unknown" after every `recover`, though most lose nothing.
- **A position travels inside the reply to a write.** Asking for it after each batch leaves a moment in which a client has an acknowledgement and no position. A separate
  push message closes that gap, but breaks every proxy that counts one reply for each command.
- **"Held" is answered without a quorum,** so that a failover pays one more round trip to the new leader and no round of its own. A client's position is exact but for one
  case: a write that a deposed leader answers after its successor has committed it has the weakness of "any committed entry" above.
- **A missing founding ID matches any.** A voter of the first release drops the field when it stores a roster, and may later be upgraded and lead.

## What it costs
On an otherwise idle 32-vCPU AMD EPYC virtual machine, the commit before marks (e03c390) and 40bf742 took turns at
`go run ./tools/measure --fleet 6 marks --duration 10s --trials 1 --sessions 60000`:

| | without marks | with marks |
|---|---|---|
| cores of 30 voters at 12,750 operations a second | 2.08, 2.20, 2.00 | 2.20, 2.30, 1.96 |
| write p99, ms | 7.3, 7.2, 6.8 | 7.2, 7.4, 6.8 |
| restart of all five, ms | 1,738, 1,620, 1,512 | 1,520, 1,571, 1,460 |
| the same with every other group frozen, ms | 1,417, 1,496, 1,284 | 3,217, 2,869, 2,815 |

An honest restart is no longer while the holders answer, and was 1.4 to 1.8 s longer without them. The median of the CPU is 6% higher and the mean 3%, but runs of one
build differ by 10 to 17%, so these runs cannot show that marks cost under 2%.

With `--fleet 400 marks --rate 0 --duration 6s`, in one run, 2,000 idle voters took 2.82 cores when empty. With a session that can expire in every group they took 4.28,
**a miss** of the aim of 4. Such a group commits log time every two seconds, and each of those entries was marked. Log time alone is now marked every ten seconds.
That did not help: at 3d2710f, in one run of 10 s on another such machine, the figures were 2.92 and 4.93 cores. So marks are probably not the main cost. The same fleet without marks has not been measured.

In CPU profiles of all 15 voters of three groups, each group at 2,125 operations a second for 30 s, code for marks and positions had 1.7% of the samples (31 of 1,845).
Storing marks was 0.65%. That was on a busy 32-vCPU Xeon 2.3 GHz virtual machine, and a profile leaves out the wake-ups that marks cause. So the aim of 2% is met narrowly at best.

## What the tests found
- A first scenario for "a mark that is newer than the answers" passed with the rule removed. Its mutant showed that, and the scenario was rewritten.
- In the first 200 random seeds with holders, only one ended in a latch on a mark, so reckless seeds now also put four or five slots back to one moment.
- Of about 2,000 random seeds, 339 went beyond two unsound slots and 220 had the group rolled back. None broke the guarantee or raised a false alarm. Five failed the older
  demand that a group come to rest beside its duplicates, in states in which no mark has a part.
- `muster drill rollback --seed 1` held all five promises: 42 faults, 44,578 saved writes, 120,179 operations checked.
- The hostile fuzzer pipelined `SESSION.POSITION`, and got `TRYAGAIN` on a connection that is promised none. The connection now waits instead. Reading that code showed that
  256 connections could also have used up the voter's readiness checks, so verdicts now share one (`sim.TestAFloodOfPositionsLeavesRoomForReadinessProbes`).
