# Each group signs its own route
<!-- topic: users and keys -->

A *route* says where a group's voters are and which leads, and [gossip](routing.md) takes it to all 2,000 voters. A *wave* is 400 elections at once. Unless said otherwise, figures are from a 32-vCPU Xeon virtual machine that was shared with other work.

## Signing
At first one key, `hints.key`, vouched for everything. So any voter's credentials could misdirect every group's clients. Now each group signs its own route.
Every voter checks every new route, so the cost is that of one check, times 2,000 for an election and 800,000 for the worst wave.

| a route carries | bytes | to check | |
|---|---|---|---|
| nothing | about 12 | | as it was |
| a voter's certificate and its signature | about 600 | two P-256 signatures, 84 µs each | no new credential, but two routes to a datagram, and routes that stop verifying when the authority is rotated. Not built |
| a signature over its addresses only | about 12, unless a voter moved | seldom | a forger could still name a dead voter as every group's leader. Not built |
| **its group's Ed25519 signature** | about 76 | 50 µs | chosen. Every voter has the public keys, in `routes.pub` |

| 2,000 real sockets in one process, on 7 busy cores | unsigned | signed |
|---|---|---|
| one election, until all know | 71 ms; 0.15 core-seconds | 181 ms; 0.43 core-seconds |
| 400 at one instant | 2.2 s; 6.1 core-seconds | 18.7 s; 63 core-seconds |
| the wave on the fake clock | 92,000 datagrams; all know after 1.2 s | 219,000; 1.6 s |
| the same, with 5% loss | 8.4 s | 17.4 s, and 95% after 0.8 s as before |

So a wave costs ten times what it did: 31 ms for each voter, off its loop. The 18.7 s is 2,000 voters queueing for seven cores. An idle fleet sends no
routes, and so checks nothing: 0.23 cores, against 0.27 unsigned. The tables in [routing.md](routing.md) are from before this change.

We had hoped to delete two things, and could not. `hints.key` keeps strangers from having a voter check signatures, or answer a small digest with the whole map.
And a leader must still overrule a route that its own group signed, before it was restored from backups.

## Cheaper elections
Checking 800,000 signatures made a wave of elections ten times dearer. We built two remedies, and ran them one after another on an idle 32-core AMD EPYC virtual machine
(`go test -bench Spread -benchtime 2x ./internal/serve/routes`, three runs). The figures are core-seconds; with 32 cores rumours are gathered less, so they are above those for seven.

| | one election | 400 at one instant | until all know all |
|---|---|---|---|
| check each on arrival | 0.39 to 0.41 | 99 to 110 | 3.9 to 4.4 s |
| check a datagram's routes in one batch, with ed25519consensus (737d8c6, since removed) | 0.38 to 0.41 | 67 to 75 | 2.6 to 3.2 s |
| **followers check a route only when it is used or contradicted** (db16aa5) | 0.20 to 0.21 | 61 to 68 | 2.6 to 3.0 s |

We chose the last. It also halves the common case of one election, where a batch has nothing to gather, and needs no library. `signature.go` has the rules that keep it safe. A forger can
make the fleet check everything again, and gains nothing else. Leaders check at once, because `CLUSTER SLOTS` would otherwise stop one for 20 ms.

We had hoped for a fifth of the cost, and got three fifths. In this benchmark every group's leader changes in each wave, so two voters of five check everything. We also believe that repair's answers, which
bring old routes during a wave, were being taken for contradictions. A route that a voter already has no longer is, but that has not been measured.

Rejected without building: checking a sample, since a forged route would then sometimes be used; and a hash chain for each slot, which needs signed anchors first and does not bind the term.
