# One address, for programs that do not speak Redis Cluster
<!-- topic: Redis's protocol and programs -->

## The problem

An outside trial tried five Redis modules of rtpengine, Kamailio and FreeRADIUS. None worked on Muster, and most did not work on a real Redis Cluster either: rtpengine kept 29 of 100 calls there, and
FreeRADIUS answered 99 of 300 requests. Four of the five know only one server. The fifth failed when the one voter that it knew was frozen. So more commands in the voters would not have been enough.

## The options

| option | why not, or why |
|---|---|
| An existing proxy, such as Envoy's or twemproxy | None can give a write an ID, so a failover gives the program an unknown outcome, or applies the write twice. Not tried |
| Voters that forward commands to each other | The program would still depend on one voter's address, and the voters' one thread would carry other groups' traffic. Not tried |
| **A process beside the program, on the Go client** | The client already has failover, TLS, moves and the detection of lost writes. Chosen |

It uses the voters' own parser and table of commands, so it knows a new command when they do. A library for Redis servers, such as redcon, runs one command of a connection at a time, and
bounds no memory. Telling systemd that it is ready is one datagram, which did not justify a dependency.

## What it may tell a program

[The package's comment](../internal/serve/proxy/doc.go) has the rules, and each has a test that plays both the program and the fleet. These took some thought.

- **No untrue error.** A program takes an error to mean that nothing happened. Redis's only way to say "I do not know" is a closed connection, so the proxy does the same.
- **"Not applied" begins with `ERR`.** `TRYAGAIN` and `CLUSTERDOWN` are the voters' words for it, but go-redis can resend a whole pipeline on them, of which other commands were applied.
- **A program can overtake itself.** It times out, hangs up, connects again and writes a newer value, while the old write still waits for a leader. So once the proxy has read a connection
  to its end, all connections' commands wait for that one's on the same hash slots. A connection with a backlog of over 128 commands is not read to its end at once, and is not covered until then.
- **Transactions were to be refused, and are not.** A library sends `MULTI`, the commands and `EXEC` without waiting, so refusing `MULTI` alone would run the commands one by one. The proxy had to track the transaction
  anyway, and sending it in one piece, with an ID on each command, was little more. `WATCH` is refused, since a voter keeps watches for each connection. For the same reason as before, the transaction after it is refused too.
- **A listing asks each group by its anchor,** which the group refuses once it has gained or lost a hash slot. A sum of the groups' `DBSIZE` would count a moving key twice or never, so that is a listing too.
  A cursor of `SCAN` carries a hash of the map in place of any state in the proxy. The price is that a scan starts again after each move.
- **Memory that a program can hold for ever is never waited for.** Commands in progress end by themselves, so readers wait for those. Unread replies do not, so the largest holder is closed.
  A program that writes a whole pipeline before it reads would wait for ever if the proxy only stopped reading. So after 10 s the proxy drops its replies, and goes on applying its commands.

## Speed

[The log of runs](runs/proxy.md) has the figures and the command. The first version (`411d60c`) let the Go client hold commands until the leader's next round, as it does by default. `9f694e6` sends them at once.
They were run alternately, three times each, on a 32-core AMD EPYC virtual machine.

| | held | at once |
|---|--:|--:|
| added to the median, one caller, ms | 0.23, 0.27, 0.23 | 0.26, 0.25, 0.23 |
| at 1,000 commands a second | 0.86, 1.31, 0.96 | 0.14, 0.12, 0.16 |
| at 20,000 commands a second | 1.45, 1.63, 1.41 | 0.58, 0.53, 0.55 |
| thousands of commands a second on four cores, pipelined | 213, 227, 233 | 216, 235, 231 |
| not pipelined | 99, 111, 105 | 99, 99, 99 |

Holding saves up to a tenth of the processor and costs a millisecond, so the proxy does not hold. It is one option of the client, `Unpaced`.

Two aims are missed. At 20,000 a second it adds 0.55 ms and not 0.3. The likely cause is that a round's 80 replies arrive together, and each needs a thread woken and a write of its own; that was not confirmed.
Without pipelining it stops at 88,000 to 99,000 a second. A profile shows system calls as over a third of its time, and Go's scheduler as another seventh. A single event loop,
as the voters have, might mend both, but could not use the Go client, whose calls block.

The programs run three to nine times slower than on a Redis that syncs nothing. Each of their threads waits for one durable write at a time, and rtpengine has only one connection, on which it sends
`SET` and then `EXPIRE`. Sending queued writes of one hash slot as one transaction could nearly double its rate. That was not built.

## What went wrong

- The comparison with Redis, run through the proxy, hung on a counter that reached the least 64-bit integer. The Go client took that reply for a malformed one, and reset its connection at every repeat.
  None of the client's own methods can get such a reply. Through a proxy, one program's `INCRBY` would have held up every other command for that group.
- The first draft of the bound on memory stopped counting a closed connection at once, though its reader could still be waiting for room, with its buffers. Every such wait now ends with the connection.
- It also started the 10 s for a program to read while the first reply was still with the fleet, so an outage would have cost a good reader its replies. Both were found by reading, and have tests.

## The real programs

[The tests](../test/programs) keep each program serving while a leader is killed, a leader is frozen, one clone starts beside its original and another takes a frozen leader's slot, and the fleet grows.
SIPp and radclient send nothing twice, so no failure is hidden by a retransmission, and the proxy's counters must show no error either. They found no fault in the proxy, and passed three times in a row on two busy cores without root.

Kamailio's `usrloc` and `dialog` [do not work](../docs/start/kamailio.md#usrloc-and-dialog-do-not-work). They need a script, and sets with a member for every subscriber, which no store of single values can serve well.

## An audit

Someone who wrote none of it [attacked it from outside](../docs/evidence/audit.md#how-it-attacks), on a 32-vCPU Xeon that other work kept overloaded.

- **A frozen proxy applied writes twice.** The Go client takes back a repeat by resetting its connection, which a frozen process cannot do. If the network held the repeat up, the kernel delivered it
  54 s later, when a window of 30 s had forgotten its ID: 16 of 16 pushes were doubled. Random freezes are unlikely to meet this, so the audit stages it. Its first two stagings missed it; they did not confirm
  that the first attempt had been applied, or give the voters time to read the repeat. The client now sets `TCP_USER_TIMEOUT` to the 10 s that a last attempt has. That leaves a process that stops between checking the clock and writing,
  a machine that stops whole, and a dialer that returns no plain TCP connection. [A deadline that the voter checks](late-repeats.md) has since cured those, unless the machine's clock stops too.
- **A reply could overtake the news of a loss.** One call reports a loss, and others go on meanwhile. Each connection now compares the count of losses before it replies. A split `MGET` could also drop the news.
  Both were found by reading, and shown with a fake fleet only.
- **Guesses at the password were unlimited.** Delaying only wrong answers would not help, since silence is then the answer. So all logins share one queue, which only wrong ones slow down.
  The price is that about a thousand guessing connections keep newcomers out, as 10,000 idle ones already could.

The checker catches proxies that were broken on purpose: with no IDs (63 breaches), with no order (6,078), and with an error for an unknown outcome (58).
Its first search did not end, since each write with no reply doubles it. So programs now leave a hash slot after three of those.
