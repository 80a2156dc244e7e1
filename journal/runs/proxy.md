# Runs of the proxy

[`muster proxy`](../../docs/start/proxy.md) looks like one Redis server.

On one 32-core AMD EPYC virtual machine, which also ran the voters and the callers, with real syncs and every reply checked. The traffic is 30% `SET` and 70% `GET`, of 256 bytes.

    go test ./test/programs -run '^$' -bench . -benchtime 1x -timeout 30m

| to one group; three runs | median, straight to the leader | the proxy adds |
|---|--:|--:|
| one caller, one command at a time | 0.32 to 0.37 ms | 0.23 to 0.26 ms |
| 1,000 commands a second | 2.9 to 3.0 ms | 0.12 to 0.16 ms |
| 20,000 commands a second | 4.0 to 4.3 ms | **0.53 to 0.58 ms, which misses the aim of 0.3** |

| on four cores, to four groups with TLS; six runs, on two machines | commands a second | cores used | p99 |
|---|--:|--:|--:|
| 200 connections, with 16 commands in flight on each | 173,000 to 235,000 | 3.6 to 3.8 | 26 to 41 ms |
| 200 connections that offer 100,000 a second at random times | 98,500 to 98,900 | 3.2 to 3.5 | 20 to 139 ms |
| 1,000 connections, with one command in flight on each | **88,000 to 99,000, under the aim of 100,000** | 3.8 to 3.9 | 18 to 21 ms |

Each program below served 10,000 subscribers, 16 at a time, and was then killed and restarted. No subscriber was lost. Redis ran alone and synced nothing, so these are the costs of three disks
for each write as much as of the proxy. They are single runs.

| program | for each subscriber | on Redis, a second | on three groups, a second |
|---|---|--:|--:|
| rtpengine, in four waves of 2,500 calls | an offer and an answer | 757 | 155 |
| Kamailio's `topos` | a call is set up | 2,257 | 259 |
| Kamailio's `ndb_redis` | a registration, with two writes | 16,013 | 1,855 |
| FreeRADIUS's `rediswho` | two accounting records | 2,360 | 686 |

[The journal](../proxy.md) says where the time goes.
