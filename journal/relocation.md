# Moving voters between hosts
<!-- topic: hosts and their files -->

## The problem

Moving and replacing voters is Muster's main job, and it was the hardest thing to do with it. In an outside trial on seven hosts, moving one voter took 9 steps and
14 copies of files, and replacing a host took 15 copies. The runbook's move could put three voters of a group in one zone. One of its variants raced with `muster up`, and ended in a crash loop.

## The design

`muster rebalance` and `muster host remove` move a slot in four steps. `fleet.toml` gives it a second home; that host starts an empty process; a `replace` order hands the slot over through the log; `fleet.toml` drops the
old home. The file only says where processes should run, so at every step the roster alone says who votes.

**The command keeps no record.** The second homes in the file say which moves have begun, and the rosters say which have happened. A command that is run again
completes those that have happened, and plans the rest afresh. It believes a roster only about a second home that the operator has signed. Letting homes follow wherever
a roster points would have been more general, but a thief with one certificate could then have had other slots' credentials sent to it.

**The new process stands by** until an order names it. An ordinary empty process takes its slot after three seconds of the incumbent's silence, which would make the moves
happen unpaced, and at the worst moment. It could also be a roll call's one empty slot while the real disk is still booting. Standing by is one flag in the voter, which keeps it from writing its first seal: a process
with no seal already speaks to nobody. The server sets the flag only for an empty directory, so a process that has been seated rejoins by itself even if the file still calls its address a second home.

**Moves go in rounds.** Each round gives a second home to at most one slot of every group, and to at most four on a host. It publishes two bundles. Within a round, each host is the
target of one move at a time, or the preferred leader of the group in one. The leader's existing limit on catching up paces the bytes.
The old voter serves until the new one has caught up. The group then has four voters between two entries of its log, so a move begins only if the other four serve.

**A dead slot in a group with no leader** cannot be handed over. It gets its new home all the same, and the process there stops standing by, since that is what a roll call or a `recover` needs.
So a group that has lost three hosts is mended by the same command, with a `recover` in the middle.

[Revoking a removed host's keys](removed-hosts.md) and [rolling restarts](rolling-restarts.md) have entries of their own.

## The plan

The planner is a pure function in `fleet/relocate.go`. It first spreads any crowded group, and then takes the move that most evens out the preferred leaders, or failing that the voters, until none is left.

| option | why not |
|---|---|
| place the fleet afresh as `init` would, and move the differences | nearly every voter would move |
| an optimal assignment, by minimum-cost flow | it gives an end state, and a safe order of steps must still be found. In the tests the greedy plan is even to within one voter and one leader, and moves no more than the new hosts' share |
| a list of preferred leaders in `fleet.toml` | a new setting that every voter must follow. A slot keeps its rank wherever it goes, so choosing which slots move is enough |

These were compared by reasoning, and only the greedy plan was built. It has one limit: on exactly five hosts every group uses them all, so no voter can move, and leaders that a removal left uneven stay so.

## Marks

A slot's marks stay on the old disk, and holders are chosen by host, so a round can both empty some holders and choose others. An idle group repeats its mark only every ten seconds, and a small fleet's rounds take less.
So a leader now offers a mark whenever the layout changes, each voter's status lists the groups whose marks it holds, and a round begins only when every holder has one. `--gone` does not wait for that, since a fifth voter matters more.

## On real machines

The aim was no failed call, and a write p99 under 15 ms in every 10 seconds. **The first was met, and the second was missed,** also before anything moved, in each of three runs.

In the first, of commit c482eec, the fleet was 40 groups on 21 virtual machines of four cores, in three zones, with TLS. Three more had been given to `muster host add`, and were idle. Ten such machines each ran
`muster bench --shard I/10 --rate 85000 --clients 20 --duration 260s`, which is a tenth of the standard load. The machines' traffic went through tunnels that use their own cores, and their processors differ.

| seconds | what ran | voters moved | write p99 in each 10 s, ms |
|---|---|--:|---|
| 0 to 30 | nothing | | 17.4 to 18.4 |
| 30 to 131 | `muster rebalance` | 24 | 15.4 to 20.5 |
| 131 to 207 | `muster host remove` of three hosts | 24 | 15.9 to 21.5 |
| 208 to 271 | a host is destroyed; eight seconds later, `muster host remove --gone` | 10 | 16.4 to 22.5 |

None of 21.8 million answers was wrong, and no call failed. The worst 10 seconds, wherever they begin, had a p99 of 24.6 ms. The longest call took 412 ms, during the removal, when one group
paused for about that long. We have not found out why. The load ended 11 seconds before the last command did, so its change of keys was not under load. That of the first removal was.

Two more runs, of 082083a, were to tell the cost of a move from that of the machines. They had 20 groups of 22,500 sessions on 21 such machines, and six for the clients. The three new hosts were added under load.
The machines did not hold the standard 2,125 commands a second in each group even when calm, so the last run offered 500. [The data](runs/data/relocation.jsonl) has every second.

| write p99 in each 10 s, ms | voters moved | 42,500 a second, 102 clients | 10,000 a second, 48 clients |
|---|--:|---|---|
| servers that only answer, for 15 s; seven minutes before, and one | | 12.8, 23.6 | 6.4, 6.9 |
| nothing, for 30 s | | **24.6 to 28.7** | 14.3 to **15.9** |
| `host add` three times, and `rebalance` | 12 | **17.4 to 22.5** | 13.8 to **15.4** |
| `host remove` of three | 14 | **15.4 to 19.5** | 13.8 to **15.4** |
| a host is destroyed, and eight seconds later `host remove --gone` | 5 | **20.5 to 23.6** | 11.3 to 14.3 |
| periods of 10 s that were under 15 ms | | **0** of 24 | **21** of 24 |
| the longest call, which came when the host was destroyed, ms | | 241 | 188 |
| cores that the machines' hosts took from them, of 124 | | 4.1 to 9.3 | 0.9 to 3.9 |

No call failed, and none of 13.2 million answers was wrong. In both runs the worst period came before anything moved, so a move costs less than these machines vary. No write in a planned move took over about 120 ms.
A leader that is to move hands over first, which left its group without one for 2 to 3 ms, and a snapshot of 22 MB is spread over 11 s. So we changed neither. A set of machines that is calm at the standard load is still wanted.

**The pause of 412 ms did not come again, and is still unexplained.** Our guess was this. A leader that has stepped aside is retired within milliseconds, and may then hear nothing until its election timer runs out, about 450 ms later,
as the logs do show. Calls that it had begun would wait that long. But in 800 simulated replacements of a leader under writes, most with a stall of up to 20 ms just after the handover, no call took 30 ms.
Over a hundred moves on a busy machine's loopback had no gap over 184 ms. With the whole fleet on two shared cores there were pauses of half a second, which we could not tell from a lack of CPU.

## What went wrong

Adding and removing hosts without a rest hung one `host remove`. It moved a slot back to a host that the slot had left a second before, at a new port. That host's `up` had yet to stop the old process, saw the slot in
its file again, and so kept that process and never started the new one. It now stops the old one first, on the same evidence as any other.

A host that had lost its last voter was not in the new file, so nobody offered it that file. It was revoked before it asked for it, and kept its superseded processes running. The command now offers the file at the old addresses too.

Waiting for every holder hung the test under systemd. One of its hosts has a name that leads to loopback, and a leader there had never been able to reach the holders on its own host. Nothing had depended on them before.

For a group with no leader, `--gone` at first gave out new homes without waiting for a process at each, so the `recover` that follows could come too early. It now waits, as for any other move.
