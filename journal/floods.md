# Floods: limiting handshakes that never authenticate
<!-- topic: overload and abuse -->

## The problem
Replaying one TLS hello costs an attacker nothing, and a voter about half a millisecond. The number of handshakes at once was bounded, and their
rate was not. A thousand goroutines that are ready to compute also stand between the loop and a thread, so the flood deposed the leader.

## What we built
- **A token bucket** (`loop/limiter.go`). Each connection takes a token, which is returned when it shows a password or a certificate. We first thought of a plain limit on
  the rate, but any that stops a flood also stops 10,000 clients that reconnect after a failover. With refunds, only failures count.
- **A small bucket for each address**, beside the shared one. Otherwise the flood takes every token, and probes and peers get none.
- **Connections that get no token are reset**, and not made to wait. The kernel's queue is in order of arrival, so whoever waits holds up the honest.
- **Handshakes take turns**, one computing at a time on each port, since the bucket allows for a crowd of 2,048 at once.
  Time spent waiting for a turn does not count toward being cut off as idle.
- **A client without a password gets one HTTP request, or twelve TLS records** for its token. A limit in bytes would not do: a client may put its password and
  16 KiB of commands in one record, and that many bytes could be 600 changes of key.

## Numbers
One group with TLS and a password, at 20,000 operations a second, with data on tmpfs. The leader has 2 cores of a 32-vCPU Xeon 2.3 GHz virtual machine that was
shared with other work. Each row is one run of `muster bench --rate 20000 --duration 12s` around `go run ./tools/flood -duration 10s -conns N -sources M`.
That tool has since been removed. Commit `2d2e0b2` still has it, and it was last changed in `c3cd6f6`.

| | connections to each port | from addresses | leader's cores | write p99 | probes that failed | new clients that failed; median wait |
|---|---|---|---|---|---|---|
| before | none | | 0.22 | 6.1 ms | 0 of 50 | 0 of 50; 2 ms |
| before | 500 | 1 | 1.96 | **2,015 ms, and deposed** | 8 of 12 | 0 of 15; 367 ms |
| after | none | | 0.18 | 9.5 ms | 0 of 49 | 0 of 50; 2 ms |
| after | 500 | 1 | 0.72 | 6.2 ms | 0 of 32 | 0 of 31; 109 ms |
| after | 2,000 | 1 | 0.71 | 6.2 ms | 0 of 16 | 0 of 16; 445 ms |
| after | 500 | 10 | 0.79 | 8.2 ms | 0 of 32 | 0 of 31; 110 ms |
| after | 500 | 100 | 0.80 | 8.7 ms | **8 of 32** | **25 of 31**; 106 ms |

Without a flood, p99 moves between 6 and 10 ms by itself. Under one, the voter resets 13,000 connections a second and answers a few hundred hellos,
most of them from its first full bucket.

The price: 4,000 honest clients that connect at once were all served in 1.7 to 2.1 s, where it took 1.1 to 1.4 s (three runs each, on 7 cores).

## Later: wait rather than refuse
The buckets above treated every connection that did not log in alike, and reset whoever found them empty. An outside trial showed two costs.
Forty clients of a removed user redialled 600 times a second, and only 6 of 50 dials by another user got through. And 250 honest clients that
started together on real machines were turned away as a flood. We could not reproduce that one. They cannot have emptied a bucket of 2,048 by logging in, so we
suppose that they timed out and abandoned handshakes, each of which lost a token.

| option | verdict |
|---|---|
| Return the token after a wrong password | Rejected: anyone could then take a whole core, and queue a thousand handshakes ahead of every newcomer. |
| Hold back the reply to a wrong password | Rejected: it slows only clients that wait for it, and they would report a timeout instead of the cause. |
| Raise the rates | Rejected: replayed hellos would get them too. |
| Let the outcome decide when a token comes back, and wait for one | Chosen. |

Only the last was built (`loop/limiter.go`). A handshake that we computed and that was never finished costs as much as before. Any other failure returns its token at 500 a second.
A connection that finds no token waits for up to 2 s, addresses take turns, and a client that logs in passes its token to the next from its own address. Nothing is computed for a client
that has already hung up. With the same forty clients, still at about 590 dials a second, 50 of 50 dials succeeded, from fresh addresses and from those clients' own.
The table above was not measured again. Tokens of unfinished handshakes now come back together after 41 s, so a lasting flood gets its 2,048 in bursts.

## Limits
- From more than twenty addresses, a flood competes with newcomers for the spare tokens too. Connections that are open do not notice.
- Unauthenticated clients who send their twelve records at one instant could still hold the loop up. Floods of records were bounded by reading, and not measured.
