# A pipeline that wrote waited for ever in the proxy, and was sent again

**Found by** a second reader of [the change that made reads wait](rtpengine-deletes-calls-that-it-could-not-read.md). No release had it.

**How it showed.** One of three groups was down, and `--timeout` was 3 s. A program had a timeout of 5 s, as the manual advises, and tried each pipeline up to three times. The cells give the counter afterwards.

| pipeline | `939c3e24` | with the bug | now |
|---|--:|--:|--:|
| `GET down`, `INCR up` | 1 | 1 | 1 |
| `INCR up`, `GET down` | 1 | **3** | 1 |
| `DBSIZE`, `INCR up` | 1 | **3** | 0, and `ERR not applied` |

**Cause.** Only a write that was parsed after a read gave it a deadline. But a library resends the whole pipeline if any reply is missing. And nothing is parsed during a listing, or while a read waits for room.

**Fix.** A read has a deadline if it came in the same bytes as a write, or while one was unanswered. While a read holds up the connection's reader, the input behind it is searched for a write after each timeout.
A deadline for every connection that has ever written would be simpler, but would fail the reads of every pooled connection.

**What remained.** A write behind more than 128 commands, or about 64 KiB of reads, [was not seen](a-write-behind-many-reads-is-applied-again.md).

**Tests.** `proxy.TestAPipelineThatWritesIsAnsweredWithinTheTimeout`. The two beside it show that other reads still wait.
