# An attack on witnesses

This was a reading of the witnesses' code by a reviewer that wrote none of it, followed by trials on real processes. They ran on five cores of a machine whose load average was 150 to 600,
and whose disk stalled for minutes. Most ran once, so "held" is weak evidence, and no time here is a measurement. No lost write, wrong answer or false latch was seen.

## Found
- [One MGET could exhaust a leader's memory](../bugs/unbounded-kept-results.md). Fixed.
- [A shrink to two groups and `rotate routes` always failed](../bugs/commands-wait-for-holders-in-a-fleet-with-witnesses.md), and a restore warned falsely. Fixed.
- [A move froze hash slots while a witness was silent](../bugs/a-move-freezes-while-a-witness-is-silent.md). Fixed, unless the witness falls silent at that moment.
- A witness and its group that have all left their homes do not meet after a restart. It is a known issue. Data voters would have to store where their witnesses were.

## The outside check
These ran with `go run ./tools/promises -witnesses`, and none had a breach. The first three are new. Their load includes values of 128 KiB, which no tail can hold, and they excuse no loss.
Seeds 11 and 12 ran before the fixes, 13 after the first two, and 14 after all three.

| scenario | what it does | seeds | faults | calls |
|---|---|---|---|---|
| `witnessed-copies` | starts three or five voters, up to all on old disks; restarts with two dark; runs three to five copies beside originals that keep their clients | 11, 12 | 17 | 138,099 |
| `witnessed-links` | with one witness: cuts the leader from it one way; restarts its followers unheard; kills or freezes it during a founding | 11 | 7 | 16,029 |
| `witnessed-lists` | the same with a pair; loses a witness, and kills leaders or a whole group as lists change; replaces both records while two voters are frozen (13 only) | 11, 13 | 13 | 91,013 |
| `moves`, `storms`, `pause-40s` | as with marks | 13 | 24 | 125,614 |
| `hosts`, `full` | as with marks | 14 | 12 | 126,158 |

With seed 11 the copies never founded an era, since a rejecting firewall did not convince them that the originals were dead. The scenario now has `roll_call = "fenced"`, and with seed 12 they won twice in three.

## The drills, with `MUSTER_WITNESSES=2`
| drill | result |
|---|---|
| short `pause`, `disks`, `drain` (each on both networks) and `random` | held |
| `pause`, all ten scenes, 40 s and 5,000 sessions, at 300 to 500 requests a second | held, over 377,164 operations |
| `resize`, the scenes that move hash slots to and fro in storms | held |
| `majority`, one restart of all five, with values of 30,000 bytes | held, but over only 221 operations |
| `majority` and `resize`, whole | **fail** where two of three restarted voters have empty disks. They expect a latch, but three current disks now restart a group. `resize` stopped with a group down, so it read few sessions back |
| `rollback` | **fails**. The group latches, but the drill wants marks' words for what is missing |
| `network`, without DNS; `majority`, with three originals cut off | **fail**. The leader was ready throughout, and in the second it saved the writes aimed at it. The drill's load stayed for the whole wait at one dead or latched voter. Why was not found |
| `pods`, "the leader's name never resolves" | **failed** while the disk stalled: the preferred voter did not lead again within 90 s. The scene alone held later, with another seed, which does not explain it |

No drill was changed. Scenes after a failure did not run, unless they are named above. They have [since been ported](../changed-tests/real-processes-with-witnesses.md), and the load that stayed at a latched voter was [a bug](../bugs/latched-copies-hide-a-quorum-from-stock-clients.md).

## By hand, with no load
All of these behaved.

- Every HTTP path of a witness's voter, by GET and by an unsigned POST, and its client port.
- A grow from 2 groups to 3, a backup, a shrink to 1, a regrow on the old disks, and a restore. A regrow on empty disks. A grow from 1 group to 3.
- Rotating certificates, the authority, and the operator's and routes' keys.
- Five empty disks in a witness: `form` leaves it alone, and `recover` asks for `--dead`.
- A move, a rollback of its source to before it, and a `recover`.
- A witness that was named as dead returns beside its group's old disks. They wait, and then latch. The real disks then serve.

## Not tried
A rolled-back witness; a cut from only the witness's leader, when the group has one witness; `host remove` by itself; and `test/hostile`, which was given up because the machine was too busy for it to judge.
That a certificate touches only its own group's records was read, and not tried beyond the test that it has.
