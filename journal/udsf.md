# A gateway for Nudsf
<!-- topic: Redis's protocol and programs -->

## The problem

A 5G function stores its contexts through Nudsf (3GPP TS 29.598), so no vendor's AMF or SMF could use Muster. The store had gained [what that needs](../docs/reference/search.md): puts with no read, indexed tags, lookups, timers and events.
What remained was a stateless gateway with 26 operations. Only the OpenAPI files were at hand, and not the standard's prose. Where they are silent, [the page](../docs/start/udsf.md#where-the-openapi-files-leave-a-choice) says what was chosen.

Unless a figure is given, an option below was judged on paper, and not built.

## Decisions

**A record is one session,** and its ETag is the version. So a PUT or a DELETE with one ETag, or with `If-None-Match: *`, is a single conditional write.
Everything else is a read and then a conditional put of the whole record. A session for each block would make those cheaper, but a record's GET would need a transaction.
Metas and blocks have random ETags. Hashes of their content would let a write succeed after a change and its undoing.

**Idempotency keys.** One ID with a digest is enough for a write that needs no read. It is not enough for the others: a conflict is remembered under its ID, so a second attempt needs another ID, and a copy of the request must find whichever succeeded.

- All copies walk one series of twelve IDs, and go on only after a failed condition. So at most one attempt succeeds.
- A copy that would refuse, as a repeated DELETE would with 404, first uses up the series with writes that cannot succeed. If one gets a success, that is an earlier copy's. A true refusal thus costs twelve rounds.
- The first version told a repeat from its own success by comparing versions. That was wrong: a copy that had read version 1 could get the success of a copy that had read version 2, and return the wrong previous value.
  Now the copies first agree on the version read, by a write whose digest is that version. It costs such requests one more round. This was found by reading, and no test provokes the race.

**Who hears of a change.**

| option | why, or why not |
|---|---|
| a consumer for each subscription | exact and simple, but a fleet has only 64 |
| every gateway caches all subscriptions | a PUT could not answer until every gateway had it, and there may be one for each phone |
| one consumer for each storage, and a lookup of subscriptions by record for each page of events | chosen. It reads them after the events, so it misses none. It costs a read for each changed record |

That consumer has every write read twice, so it exists only while there are subscriptions (`changes.go`). Expiries and timers have a second consumer, so that a flood of changes cannot push them out.
Events handled one by one would each wait several rounds, so the Go client gained `HandlePage`.
A subscription that names records keeps their versions, and so never hears of the write just before it. One that names none may: an exact start would need a version from every group, and a clock could lose notices.

**A callback that fails.**

| option | why, or why not |
|---|---|
| hold the page until it answers | one dead callback stops all notices |
| retry from the gateway's memory | a kill loses them unreported |
| a session for each failed notice, with its own timer | no order, and at 625 writes a second it fills a group in minutes |
| a few sessions that each hold a queue | bounded, but every page would rewrite megabytes |
| a session for each, in a fixed number of lanes, with one timer for each lane | chosen. Order costs one indexed read for each record and subscriber in a page |

**Access.** `--no-tls` and `--no-auth` are separate, since a service mesh may do either. Callbacks are checked at the socket, so that a name or a redirect cannot lead elsewhere.
A token's signature is checked once and remembered. `Accept` is ignored, as HTTP allows, because each reply has only one form.

## What was checked

- **The OpenAPI files.** With `MUSTER_OPENAPI`, the tests check each accepted request, each reply and each notice against V19.4.0, and the profile against TS 29.510. That covered all 26 operations and all four callbacks.
  The exceptions are in `openapi_test.go`. A schema's GET is declared as a record. `expired-filter` has a type that a query cannot carry. `tag-count-filter`, spelled as OpenAPI prescribes, collides with `filter`. Our 504, and our 412 with no previous value, are problems that the files do not list.
- **free5GC's NRF v1.4.5,** with MongoDB and OAuth2 on. The gateway registered, fetched a token when its first heartbeat got 401, was discovered, accepted that NRF's token for `nudsf-dr`, and deregistered. That NRF drops `udsfInfo`. A later version was not tried. CI uses a mock.
- **Faults.** `TestThePromisesHoldThroughFaults` kills leaders and gateways, replaces paused leaders by their copies, moves hash slots, and has callbacks fail. With `-rounds 6` that was 12 of each fault and 48 gateways killed. All 8,315 calls on contended records were linearizable, 1,848 searches missed nothing, and all 8,214 notices arrived.
  It failed as it should for each of four deliberate breakages: a put with no condition after a read, a notice that overtakes a parked one, a lookup tag written as a plain tag, and a failed notice that is not parked.
- **Fuzzing,** for a minute each: 380,000 filters against a plain evaluator, 1.2 million multipart bodies, and a million patches. The JSON Patch library panics on a `test` against `[null]`, which is now a failed item.
  Go's multipart reader can take a body that is cut short in a part's headers for a whole one, so the gateway also looks for the closing boundary.
- **The manifests** were run once by hand in `deploy/kubelab`, beside voters on the host's network: a record, a search, a timer's notice, and an upgrade. That found [one bug](bugs/a-gateways-rollout-drops-new-connections.md). Gateways that are applied together with their new user restart until the voters have it, which took 15 s.

## Speed

`go test -tags full ./test/udsf -run '^$' -bench OneCore -benchtime 1x`, three times on a quiet 32-core machine. It has three groups, and one gateway on one core with mutual TLS and tokens. The gateway reaches the voters without TLS.
Records have 1 KiB and three tags, of which two are lookups. Rates are with 512 callers, and medians at about 1,000 calls a second.

| | target | the three runs |
|---|---|---|
| a GET's median, through the gateway less through the Go client | 1 ms | 0.56, 0.56, 0.71 ms |
| a PUT's | 1 ms | 0.57, 0.62, 0.54 ms |
| GETs a second | 8,000 | 10,879; 13,244; 12,781 |
| PUTs that replace | 8,000 | 12,634; 11,866; 12,074 |
| PUTs that create | 8,000 | **6,942; 7,135; 6,637** |
| p99 from a write to its notice, at about 2,000 writes a second | | 287, 292, 308 ms |
| records deleted a second, in one bulk delete of 20,480 | | 38,773; 32,803; 32,762 |

Creates miss by 11 to 17%. Each takes four commands (a put that gets `NEEDS`, two reservations, and the put again), and its reply carries the record. `If-None-Match: *` saves the first, but was not timed.
A profile on a busy machine was flat: half is Go's HTTP/2 server, a fifth the Go client, and an eighth multipart.

### Fewer writes

The HTTP/2 server sends whenever its queue is empty, each time on a new goroutine. [These variants](patches/a-gateways-writes.diff) ran in turn, three times, on another quiet machine, which was slower.

| | creates a second |
|---|---|
| as it was | 5,705; 6,326; 5,132 |
| **yield at the end of a write,** so that more frames gather | 6,866; 7,933; 7,154 |
| a buffer of 32 KiB, which another goroutine sends | 8,102; 7,468; 7,371 |
| one multipart boundary for all replies | 6,837; 6,028; 5,527 |
| fewer collections, by a ballast of 16 MiB | 6,731; 6,792; 5,607 |
| the yield with those two | 7,206; 7,608; 6,850 |
| the buffer with those two | 8,069; 6,520; 7,849 |

The yield was chosen. The buffer's lead is within the noise, and it would report errors late and need flushing at a close. The other two add nothing to either.
Creates still miss by 1 to 14%. The first row always ran first, which may flatter the rest: alternating on three crowded cores, a create took 294, 289 and 297 µs of CPU before, and 264, 226 and 259 after.
There the yield made no median worse, beyond the noise. The medians have not been timed again on a quiet machine.

## Leads

- A lane, and the lookup of subscriptions to every record, are each in one group. While that is down, other groups' notices wait too. Lanes in the record's own group would end that for timers and expiries.
- For creates, the largest cost is the HTTP/2 server's goroutines and channels. A multipart reader and writer for bodies in memory would save at most an eighth. The client starts a goroutine for each reservation, and those take 7%.
- Tokens cannot be confined to a storage, and `--token-key` and the authorities are read only at the start.
- A schema can be deleted just as a record begins to use it. [The record stays writable](bugs/a-record-that-outlives-its-schema-cannot-be-written.md), but the two calls are not ordered.
