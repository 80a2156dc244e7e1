# Promises that had become weaker by 85a9e87a
<!-- topic: finding what is wrong -->

An independent reader of the documents (a model) made both lists at `85a9e87a`. The numbers are those of [the promises](../tools/promises/PROMISES.md).
Each promise that was weakened to excuse a loss or a wrong answer is to be restored.

## Where the documents disagree

Each of these is tested by its stronger wording.

1. **Who can lose a write (27).** docs/operate/runbook.md says that only `recover --confirm` and `restore --confirm` can. docs/operate/sites.md says that `site lose` can lose writes unnoticed, and docs/operate/upgrade.md rests `migrate` on the operator's word. Neither page describes a plan to confirm.
2. **Promise 3.** The requirements and README.md say that a clone never reports ready. docs/limits.md says that a copy of a silent voter "takes its slot and reports ready".
3. **Promise 4.** README.md states it with no condition. docs/evidence/promises.md says that it "was broken", and docs/known-issues.md has restarts on a voter's own disk that wait for an operator.
4. **Two owners (102).** docs/evidence/promises.md says that only a rollback of witnesses, or a live one named as dead, can cause that, and docs/operate/resize.md that one of two racing resizes simply fails. docs/known-issues.md suspects overlapping resizes too, and says to run one at a time.
5. **New IDs after a lossy `recover` (114).** docs/reference/commands.md gives `TOOLATE` to any made up to 5 s after it. CHANGELOG.md and docs/internals/exactly-once.md say so only of a `recover` that lacks a record.
6. **A late repeat in Go.** client/write.go says `ErrTooLate`, docs/reference/go-client.md `ErrTooLate` or `ErrUnknown`, and docs/reference/commands.md the first reply or `TOOLATE`.
7. **Errors in Go (66).** The package comment says that a call which returns any error but `ErrUnknown` took no effect. `TakeOver` returns the sessions that it handed over "even with an error".
8. **`SCAN` across a move.** docs/evidence/promises.md says that it promises nothing, docs/reference/commands.md and docs/limits.md that it gets `ERR`, and CHANGELOG.md that it does so only once the upgrade is finished.
9. **Never early (49, 141).** docs/concepts/sessions.md and docs/reference/events.md say that no session expires early, and no timer fires early. The latter also says that a leader whose clock is ahead fires an `AT` timer, with its `EXPIRE`, that much sooner.
10. **Muster's own logins.** docs/operate/users.md says that only `muster.repair` can read a session. Its table lets `muster.sweeper` read for a follower's clients, with `CLIENT RELAY`.
11. **Expiry events (51).** docs/concepts/sessions.md keeps them until they are acknowledged. docs/reference/events.md drops them after ten minutes, or beyond 64 MiB.
12. **A move and a silent witness.** docs/operate/resize.md says that it waits 30 s. docs/internals/moves.md says about three seconds if the move already waits.
13. **Room.** CHANGELOG.md asks for three times the data on disk, and docs/operate/sizing.md for 1 GiB more. docs/operate/memory.md reserves twice the store plus 256 MiB, while docs/evidence/README.md measured 2.2 to 2.5 times the data.
14. **How many witnesses.** CHANGELOG.md and docs/operate/resize.md count a pair for 40 groups, which the latter calls what "a new fleet of that size would have". docs/operate/sizing.md gives 120 groups 15 pairs.

## Promises that became weaker since 939c3e24

`tools/promises/PROMISES.md` is not in that commit. The old words are from its documents, and "the first list" is that file as `61bbb12d` added it, which was written for `6876a3c`.

| no. | about | then | now |
|---|---|---|---|
| 27 | commands that lose writes | `recover` and `restore` "are the only commands that can lose a saved write" (safety.md) | They "can lose saved writes". `site lose` and `migrate` rest on the operator's word, and after the first "saved writes can be lost unnoticed". Only the runbook still says "only" |
| 28 | a `recover` that loses nothing | "A `recover` with at most two unsound slots loses nothing" | "A `recover` may lose what its plan says" |
| 105, 134 | a rollback across a move | If both groups went back, the sessions "travel again", and a plan keeps an old copy that is the only one | Removed. `recover` "no longer keeps an old copy": the hash slots are "Deleted" and "Start empty", and only a backup brings the sessions back |
| 102 | one owner for a hash slot | Of two operators, "the second's command fails" | Overlapping resizes "might give a hash slot two owners", so "run one resize at a time" |
| 9, 29 | which disks may be copied | Every group had one rule, and "starting a process is safe" within it | Data groups are stronger, but "never copy or restore the witnesses' own disks", and nothing watches those |
| 4, 20 | a restart after a power cut | It needed the group's five slots and four voters of each of two neighbours, whose groups "need not serve" | Three own disks will do, but both witnesses must serve, each with all five slots, so "one dark host ... keeps all of that witness's groups down" |
| 4, 25 | lost evidence | Holders could be started "on empty disks", and the group went on by itself | "A group that is down when a record is lost needs `muster recover`" |
| 13, 135 | reads without outside evidence | Without marks, "reads pause for about three seconds and go on", and `unmarked_writes = "allow"` let writes go on | Reads and writes get `CLUSTERDOWN` while no witness answers, and no setting waives that |
| 13, 65 | a fleet of one group | It depended on no other process | Its single witness's outage stops it, and a pair's stops up to 40 groups |
| 29 | forks | "When forked eras meet, both latch and keep their files" (the first list), "on one slot's word" | That number now has other words, and 200 has these. A data group needs two slots' word, and is fenced by its witnesses instead |
| 40, 117 | which IDs work | Any unique ID, "such as 16 random bytes", with no clock | An undated ID gets `ERR`, as does one over 5 s ahead. A new one may get `TOOLATE` from a slow clock, after a `restore`, or long after clocks were ahead |
| 40 | a stock client's undated ID | "No attempt outlives its ID in a kernel or a voter", which refused a write after 100 s of silence | That refusal is gone. Until `upgrade --finish`, a repeat "that is held up for minutes can be applied twice" |
| 41 | the same ID with other arguments | Always `ERR` | Not with the same `DIGEST`, or for a put's tokens |
| 49 | early expiry | Expiry uses only log time, and is never early, "whatever a wall clock does" | That holds for TTLs. The new `AT ... EXPIRE` is early if the leader's clock is ahead |
| 55, 94 | a good token while `hints.key` changes | `TRYAGAIN`, so that a repeat could succeed | `REVOKED`, which is remembered, so it takes a new reservation and a new `ID` |
| 126 | aliases that await a repair | `TRYAGAIN` | A stock client gets `ERR` |
| 126 | what is served meanwhile | Other groups' aliases are served, and a full group lets the repair renew reservations | No longer stated |
| 58, 112, 129 | `WATCH` | Refused to ioredis and iovalkey | Refused to GLIDE too |
| 61 | when `OOM` comes | At `max_store_mib` | A sixteenth sooner for the user that holds most, and each tag's value and hash tag costs 72 bytes more |
| 62 | usual memory | "little more than its data, plus about 30 MiB", and a pod requested its whole limit | "under 1.5 times its data plus 160 MiB", and a pod requests about half of its limit |
| 66, 152 | `ErrOverloaded` | Only beyond `MaxCalls`, and "it was not sent" | Also after a quarter of a call's time, at loads "where `939c3e24` did not" refuse. A leader sheds from 50 ms behind, not 250 |
| 79 | spare connections | For every group that is used steadily | For at most 64 groups, or 256 in a process |
| 84 | the proxy's timeout | `--timeout` bounded every command, and listings fail "if a group is down" | Reads and listings wait with no bound |
| 82 | the proxy's guard of deletes | After a read had timed out, the key's first `DEL` was refused for a minute | Removed, though a read that is pipelined with a write can still time out |
| 109, 110 | rolling upgrades | From any release, one host at a time | Only from `939c3e24`, with two restarts of each host. Meanwhile no group restarts by itself, "nothing would notice a restored disk", and `recover` and `restore` are refused. Older fleets must stop, or pass through that release |
| 170 | `muster upgrade` with no new binary | It failed | It succeeds |
| 107 | restoring an old backup | The fleet stayed closed for up to 220 s only if the backup was under 340 s old | It stays closed for 220 s "however old it is" |
| 107 | restoring after the loss of every disk | Any slot's "disk may hold anything" | The witnesses must be recovered first |
| 128 | a restore's checks | Room on every disk "for twice its voters' shares", and a clock at most a minute ahead | It "checks memory, disks and this machine's clock", with no figures on its page |
| 89 | what no credential learns | A ready voter's identity | Also "the kind of reason for a refusal or a latch" |
| 95, 131 | a voter's certificate | It named its home host and the fleet | It "is good for its host's whole domain", so a thief who diverts traffic can pose as another group's voter |
| 131 | a thief with a seat | It could harm its own group's sessions | It can also stop moves and backups, or give its group's hash slots away |
| 8 | write p99 at 850,000 a second (missed then too) | 38 ms on 400 groups, and 51 in a drain of 300 voters | 49 to 66 ms on 120 groups on other machines, and 197 in that drain. No run had 400 groups |
| 8 | one group | 11 to 13 ms at 180,000 a second, with a round every 4 ms | 15.6 to 28 ms, with a round every 1 to 16 ms, and four times the CPU when it is quiet |

## Changed since

- **49, 141, 234:** restored. Dates go by the median of a group's clocks.
- **27:** restored. `site lose` and `migrate` now need a confirmed plan wherever they could lose a write.
- **146:** weaker in availability. A witness that restarts from three disks has [records in doubt](records-in-doubt.md), so its groups need `recover`.
- **301:** narrower, since [the rule about serials was wrong](bugs/the-rule-about-serials-drops-new-notices.md).
- **391:** narrower. `status` no longer lists the users that send undated IDs, and `upgrade --finish` no longer refuses because of them. [That count was deleted](bugs/a-late-repeat-of-an-undated-id-applies-twice.md). All that is left is that the command may be run again.
