# A review of searches, puts, timers, events and fenced owners

A reviewer that wrote none of them read their code in the store, the front end and the Go client, and the proxy's searches. It then tried them on a fleet of two groups,
on four cores of a machine whose load average was 130 to 300. Each trial ran once, so no time here is a measurement.

## Found

- [A subscription or a fenced owner stopped backups](../bugs/a-subscription-stopped-backups.md). Reading had passed those replies as harmless: only taking a backup showed it.
- [A plain `SET` kept an expiry at an instant](../bugs/a-plain-set-kept-an-expiry-at-an-instant.md).
- [A write with many labels would stop older followers](../bugs/many-labels-would-stop-older-followers.md).
- [A put took a token that it could not verify for a mistake](../bugs/a-put-took-an-unverified-token-for-a-mistake.md).
- [`OWNER.UNFENCE` counted fences that had run out](../bugs/unfence-counted-fences-that-had-run-out.md).

## What held

Sixteen Go writers put, patched and removed sessions of their own for 50 s. Each session had up to 50 values of a tag, a lookup and a repeating timer.
Each writer compared its `Find` and `Count`, by lookup, range, `OR` and `NE`, with its own model. One consumer rebuilt all the sessions from events.

| meanwhile | writes, and their events heard | searches | errors or differences |
|---|---|---|---|
| three leaders killed | 13,063 | 3,277 | 0 |
| three killed, a move, a grow to three groups, a shrink | 10,584 | 2,414 | 0 |
| two killed, after the last fix | 14,968 | 3,906 | 0 |

| trial | result |
|---|---|
| a backup and a restore of 4,330 of those sessions, then a restart of every process | the same values and tags, and as many timers and lookups. The consumer was told of a miss |
| a user with prefixes, in twelve commands about others' keys, fences, consumers and lookups | `NOPERM`, or narrowed to its own |
| deep or cut filters, bad splices, extreme timers, 17 timers, 129 values, a hash in place of a string | clear errors, or right answers |
| a put, patches, searches, a read of events and a fence in one `MULTI` | each saw the earlier ones |
| `max_store_mib` 32, nearly full, three stalled consumers, 180,000 puts of 1 KB | the largest process peaked at 178 MiB, of a bound of 256. No snapshot was being received |

## What remains

- Nothing limits how often a group's timers fire. With about 19,000 sessions at `EVERY 10`, a lone writer's median rose from 1.6 to 19 ms, and its p99 from 6 to 41. The group stayed healthy. A smaller `timerWork` in entries that carry writes may help.
- `PTTL` does not show an expiry at an instant.
- The formula for memory did not grow with the 32 MiB of selected events, which a voter may hold three times over while it writes one snapshot and receives another.
- Only read, and not run: the proxy, a mixed fleet, `recover`, and handing a fenced owner's sessions over.
