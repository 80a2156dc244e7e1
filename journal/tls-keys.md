# A worn link is replaced, since Go changes no TLS key
<!-- topic: users -->

## The problem
crypto/tls answers a key update, but has no call that begins one. RFC 8446 advises at most 2^24.5 full records, about 390 GB, under one key of AES-GCM, for a margin of about 2^-57. A leader that sends a follower 100 MB a second passes that in 65 minutes.
The margin shrinks with the square of the traffic, so after 100 TB it is about 2^-41.

| option | judgement |
|---|---|
| reach into crypto/tls, and send the update ourselves | It would cover every connection. But a mistake there could use a nonce twice, which is far worse than the fault |
| close a worn connection | A peer takes a hang-up for a sign of death, and a client loses its replies |
| **dial a second link, and then send on that** | Chosen for a group's own links. Each side already keeps several to one process, so an older build needs no change |

**Witnesses and clients.** Both turned out to allow a second beside the first already. A data voter keeps the newer of two links to one witness's process, and sends it what is unanswered. The Go client replaces a connection as it does a splice, so the calls in flight get their replies on the old one.
Each counts the bytes of both directions, so only the dialler needs to change. That costs the client two atomic additions a round trip.

**Not done.** A voter cannot renew another library's connection without closing it. `SECURITY.md` says so.

**Tests.** `TestAWornLinkIsReplacedWithNoHangUp`, `TestAWornLinkToAWitnessIsReplaced` and `TestAWornConnectionIsReplacedUnderLoad`.

## Two other findings of the same reading
Both were left as they are.

- **A busy leader adds threads to an operator's `GOMAXPROCS`.** The changelog of each release that did so says it. A voter cannot tell that value from the one that `muster up` gives it, and a limit on CPU is the cgroup's job.
- **Work at idle priority counts as load,** so rounds are longer beside CI's simulator. `/proc/stat` counts such work as ordinary unless it is also niced, and a niced task may still take nearly half of a processor. The mistake only costs time.
