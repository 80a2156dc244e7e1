# A library's resend counted twice through the proxy

**Found by** an independent tester (a model), on real processes. It had been [known, and left](../the-proxys-order-and-resent-commands.md).

**How it showed.** Three voters were frozen for 12 s. With its default settings, go-redis made 5,142 calls of `INCR`, none failed, and the counter was 5,174.

**Cause.** The library's timeout is shorter than the proxy's. It hangs up and sends the write again, and the proxy applies both, as it promises.

**Fix.** A resend and a second, honest write are the same bytes, so the second can be neither dropped nor answered with the first one's reply. But an error is true of both.
When a program hangs up after half a second without a reply, or the proxy closes a connection, the unanswered writes that would count twice are remembered for five seconds. For each, the next that is just like it gets `ERR RESENT`.
It gets that at once, so that the library does not time out and send a third. A program that hangs up within 100 ms of such a write is not waiting for its reply, and its write is applied.

| option | in the tester's case | |
|---|---|---|
| **Refuse the resend** | no counter exceeded its calls. go-redis and rueidis each had 32 failed calls, and ioredis and redis-py none | |
| A `--timeout` of 2 s | no counter exceeded its calls. Each of the four libraries had 64 to 80 failed calls, and those writes were not applied | Every outage of over 2 s then fails writes, even of programs that would have waited, or that never read a reply. Kamailio's 1 s is shorter still |
| Withdraw a hung-up program's writes if their group is late | not built | It drops writes that the proxy promises to apply, and cannot withdraw one that a frozen leader has received |

**Cost.** An honest write that is just like one that was given up gets the error in its place, once. A call that meets an outage now fails where it succeeded twice.

**Whole pipelines.** A library resends the commands that had been answered too, and those that had not begun. So while any part of a pipeline is unanswered, all its writes are now remembered, up to 65,536. More honest writes can therefore be refused.

## Every write, unless it is known not to count twice

Another independent tester (a model) had `LTRIM k 1 -1` and `LINSERT` applied twice, since the list of writes that count twice lacked them. So was a `SESSION.ATOMIC` with a field named `id`, since any such word was taken for the option. So was an `INCR` whose library waited only 300 ms.

Now the list has the writes that are idempotent, so a command that is forgotten is refused rather than doubled. That also covers `GETDEL` and `POOL.TAKE`. The options are parsed, and a test compares that with a voter's parser.
One time, 100 ms, now says whether a program waits for its replies, both for the first write and for the resend. The tester's pipelines of 200 and 500 were covered already.

**Cost.** A program that hangs up 100 to 500 ms after a write with no reply can now cost an honest twin of that write an error.

## What remains, and why no fix exists

These still count twice:

1. a resend straight to a voter, or to another proxy;
2. a write whose reply was on its way when its library gave up;
3. a resend that comes after five seconds, or whose error an honest write just like it has taken;
4. writes beyond the 65,536, or in a pipeline that there was no room to read ahead. These have [since been fixed](#long-pipelines).

Suppose a server that never applies one call twice. It has only the bytes that it receives, and their times.

*It must refuse an honest write.* In run R, a library sends `INCR n`, the server applies it and replies, and the library's timeout has just passed. It discards the reply, closes, and sends `INCR n` on a new connection.
In run H, a program gets its reply, closes, and makes a second call on a new connection, as `redis-cli incr n` does if it is run twice. The library's timeout is its own setting, and a pause of its process can use that up, so the times can be equal.
The server must not apply the second in R. So it does not in H, and since an `OK` would be false there, it must give an error.

*It must refuse them all, for ever.* Add any number of honest calls of `INCR n` from other programs before the resend, and delay that as long as you like. Each of those calls is the resend in some run that looks the same, so each must be refused.

So once a connection has ended with a write as its last command, that write could never be applied again. If a leader dies, that is true of every connection's last write. That is no store of counters.
Every rule that forgets, or refuses only once, leaves a run that counts twice. Cases 1 to 4 are such runs, and only an ID in the write tells R from H.

**A narrower window at voters is possible, and was not built.** A new leader could refuse once each write that is just like one in the last entries. It cannot know which of those were answered, so it would fail honest calls after every failover, and with several callers of one counter, case 3 would be common.
It would also have every voter keep a fingerprint of each such write.

**Tests.** `proxy.TestAResendIsRefusedOnceForEachWriteThatWasGivenUp`, and the others in its file.

## A second reading

**The proof stands for cases 2 and 3, and not for 1 and 4,** so this stays a known issue. It shows that no rule stops every resend, short of refusing every such write that has no ID, which would take `INCR` from every stock library. It does not show that these two must remain.

- Case 1 is the one that plain use meets, at each death of a leader. The same proof was true of the proxy, where a refusal helped all the same. At a voter the fix is the narrower window above. It is sound, and works wherever a counter has one caller at a time. It needs fingerprints of the last entries' writes on every voter, and was not built.
- Case 4 comes from a bound of ours. Beyond it, the proxy could remember hash slots in place of writes, and refuse every such write there for the five seconds. That would fail honest programs for one loader's sake, and was not built.

## Long pipelines

Case 4 is fixed, with three more that a developer (a model) found by reading, and showed with tests.

| how a write counted twice | now |
|---|---|
| It was beyond the 65,536, or there was no room to read it | For the five seconds, every write that counts twice is refused. Hash slots would spare little, since such a pipeline has most of them |
| The resend came in time, but its end waited for the first pipeline for over five seconds | The time is that at which the resent pipeline began to arrive. Writes are remembered for `--timeout` longer |
| The library gave up on the resend too, before the proxy had reached the write | A program that waited 100 ms is refused even if it has gone, if its pipeline began after the first had been given up |
| The write was refused, the rest of its pipeline waited, and the library sent it all a third time | A refused write still counts as part of its pipeline |

On real processes, three voters were frozen, and a program gave up on a pipeline and sent it again. With 70,000 `INCR`s the counter ended at 70,000. With one `INCR` before 45 MB of `SET`s, or after 300 `SET`s in an outage of 8 s, it ended at 1.

**Cost.** After such a loader has hung up, honest programs on that proxy lose `INCR` and its like for five seconds, or until the end of a pipeline that began by then. An honest twin of a write that was given up can be refused unseen, if its own program gives up too.

## The window at voters was built, and not kept

In [the patch](../patches/a-new-leader-refuses-resends.diff), a follower remembers the `INCR`s of its last entries. For five seconds after it begins to lead, it refuses one request for each.
The bug's script killed the leader eight times, with 16 callers of each of four libraries. Each row is one run, on a crowded machine.

| entries remembered | ioredis's counter, less its calls | failed calls: ioredis | go-redis | redis-py | rueidis |
|--:|--:|--:|--:|--:|--:|
| 0 | +64 | 0 | 91 | 145 | 848 |
| 4 | -472 | 504 | 424 | 584 | 5,295 |
| 20 | -1,562 | 1,642 | 1,970 | 1,748 | 6,544 |

So it makes the script pass. A leader may have 16 rounds unanswered, so only the last row covers those. That fails some 25 of ioredis's calls for each that had counted twice.
It is a narrower window and no fix, as the proof below shows. Nor is it small. The patch refuses whole requests, reads included, knows only two kinds of write, and decodes each entry twice. It would also fail calls after a planned change of leader, which loses no reply, and after an idle hour.
To mend those is a change to the leader's queue and to the replies, which needs the simulator and a tester.

## No fix exists for what is left

**Claim.** Let a fleet, with any proxies, serve `INCR n` without an ID. If no call ever counts twice, then one death of a leader, or one closed connection, can leave it refusing `INCR n` for ever.
The fleet may log and share all that it sees. The library resends when it has no reply, as its defaults say.

*Some write is always in doubt.* A reply leaves only after its write is stored. A note that it has left can be stored only later, and the leader or the proxy can die in between.
Let it die just before the reply in run R, and just after in run H. The survivors have the same state in both. In R the library sends `INCR n` again, to a voter or another proxy. In H its program makes a second call, at the same moment. That is case 1.
In case 2 nobody dies: the reply arrives just after the library's timeout in R, and just before it in H, and the connection closes in both. No note could tell those apart.

*So the next `INCR n` must be refused.* To apply it counts twice in R. To answer it with the first one's reply confirms a write that was never made in H.

*The doubt never ends.* Suppose that the fleet first applies an `INCR n` again at time T, after refusing some number of them. In another run, those that it refused were all honest calls, and the first caller's process was paused, or cut off, until T. The one at T is its resend.
The fleet has received the same bytes at the same times, so it applies that, and the call counts twice. That is case 3. A client's address does not help, since the callers may be threads of one program.

So each rule that ever serves that counter again leaves all three cases open, and can only make them rarer. The one whole remedy is to refuse such writes unless they have an ID, which takes them from every stock library.

**Verdict of a second reader (a model): the claim is true, and the bug stays a known issue.** No rule was found that serves `INCR` without an ID and never counts twice. But the last sentence names a design that prevents the wrong result, and breaks none of the five promises.
A fleet could refuse such writes by default, and let an operator or a connection accept the risk. Programs would lose plain `INCR` until they did, which is a cost. So the heading says too much.
