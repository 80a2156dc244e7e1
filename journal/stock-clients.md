# A failover, as Redis's own clients see it
<!-- topic: Redis's protocol and programs -->

**The problem.** A group replaces its leader in about 100 ms, but an outside trial saw node-redis wait 5.7 s. We did not know how much of such a pause was ours.

    go run ./tools/measure --fleet 3 stock kill stop term --trials 5

Each library runs twice, with its defaults and with [the settings that we recommend](../docs/start/redis-libraries.md#settings-for-failover), and all eight live through the same faults.
Each increments a key every 5 ms, and the values must rise. The figures are from a 32-vCPU virtual machine that was shared and busy (load average about 100 to 200), with data in memory and no TLS.

## A killed or frozen leader

| longest pause in one caller's writes, ms | leader killed | with the settings | leader frozen | with the settings |
|---|--:|--:|--:|--:|
| go-redis 9.24.0 | 455 to 501 | 224 to 241 | over 30,000 | 233 to 235 |
| redis-py 4.3.4 | 1,141 once; over 30,000 four times | 330 to 412 | over 30,000 | 710 to 748 |
| ioredis 6.2.0 | 144 to 196 | 65 to 143 | over 30,000 | 244 to 313 |
| node-redis 6.4.0 | 5,540 to 5,863 | 46 to 105 | over 30,000 | 457 to 477 |

The library is waiting on a process that cannot answer, so these pauses are its own timers. The reasons below are from reading each one's source.

- **go-redis** dials five times, 100 ms apart, before it reloads its map. A timeout does not make it reload, and otherwise it does so once a minute. Its reloads are at least
  200 ms apart, so one that comes before the election costs that much. With one redirect allowed and no wait after `ReloadState`, one trial gave 51 ms for a kill but 867 for a freeze.
- **redis-py** has no timeout, and sleeps 250 ms after each failed connection. Version 4.3.4, which is Debian's, then fails to reload its map with `cannot pickle '_thread.lock' object`
  when it comes to the dead voter's address. One attempt for each call avoids that path. We did not try a later version.
- **ioredis** has no timeout, and waits 100 ms after a closed connection.
- **node-redis** has no timeout, and reconnects for five seconds before it reloads its map. Its timeout is for an idle socket, so it needs `pingInterval` too.

## An orderly shutdown

We had guessed that SIGTERM was fine, since the leader hands over first, and the first two trials agreed. Five more did not. A voter that had stopped forgot who had succeeded it, so for its last 50 ms it answered
`CLUSTERDOWN`. Only a call that happened to arrive during the handover got `MOVED`. It now keeps redirecting, and a leader that has clients stays for 250 ms (f7972cb).

| default settings, ms | before | after |
|---|---|---|
| go-redis | 521, 889, 559, 29, 503 | 10, 17, 12, 12, 10 |
| redis-py | 18, 302, 34, 26, 325 | 11, 13, 10, 12, 9 |
| ioredis | 140, 156, 67, 213, 134 | 16, 32, 27, 16, 16 |
| node-redis | 5,902, 5,739, 90, 5,951, 5,798 | 18, 17, 17, 14, 17 |

The machine was less busy for the second column. The price is that such a leader exits 200 ms later. A client that sends it nothing in those 250 ms still sees a crash.

## Not built
- **Holding `CLUSTER SLOTS` during an election** would spare go-redis a wasted reload. But only the group's own followers know of the election, and it would delay the map of every other group.
- **Pushing the news.** node-redis understands Redis Enterprise's `SMIGRATED` message, which other groups' leaders could send. It makes the client move queued commands
  to another connection, and we have not checked what that does to their order.
