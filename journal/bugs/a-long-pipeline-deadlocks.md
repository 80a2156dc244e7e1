# A long pipeline deadlocked, and its write was then applied twice

**Found by** recreating public reports about Redis clients, on real processes.

**How it showed.** redis-py 7.4 sent one `INCR` and 200,000 `GET`s of 1 KiB, with no fault. The voter cut the connection after 40 s, the library sent it all again, and the counter was 2. Through the proxy the call still hung at 100 s.

**Cause.** The library writes a whole pipeline before it reads. The voter stopped reading at 16 MiB of unread replies, so each waited for the other. Redis buffers replies without limit.
The proxy had the same deadlock, and also sent the reads of one hash slot one at a time.

| option | memory for that pipeline | |
|---|--:|---|
| buffer the replies, as Redis does | 207 MB | nearly all that a voter has for clients |
| close the connection early | none | the library resends |
| **buffer the commands** | 12 MB, and the 16 MiB of replies | |

**Fix.** A voter reads ahead from a client that is not reading, beneath TLS and in chunks, as if the kernel's buffer were larger. It stops when half of all clients' memory is in use, so a fast writer that reads slowly is still slowed down, and not evicted.
The proxy does the same. It also sends consecutive reads of one hash slot as one transaction. Sending them side by side would be simpler, but a repeat could then show an older value after a newer one.

| one run each, on three shared cores | Valkey Cluster | a voter | the proxy |
|---|--:|--:|--:|
| seconds | 4.4 | 3.9 | 3.1 |

The time is mostly the library's.

**What remains.** Bounded memory must end somewhere. A pipeline that has over 16 MiB of replies, and after those over about 100 MiB of commands, still waits and is cut. That is 64 MiB of each for the proxy, and less for a voter with a small `max_store_mib`.

**Tests.** `stock.TestALongPipelineIsAnsweredThoughItIsWrittenBeforeAnyOfItIsRead`, `frontend.TestAClientThatDoesNotReadIsReadAheadWithinHalfTheMemory`, `proxy.TestAProgramMayWriteAWholePipelineBeforeItReads` and `proxy.TestReadsThatWaitOnOneHashSlotGoTogether`.
