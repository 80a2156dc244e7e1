# Thousands of TLS connections took a small voter past its memory limit

**How it showed.** After [a related fix](bug-paused-clients-hold-uncounted-input.md), one user opened 8,000 TLS connections, sent one command of 150 KiB on each, and left them idle.
Within 8 s a leader with `max_store_mib = 32` had reached 320 MiB, where the documents promise 256. A heap profile had 159 MiB in the buffers of `crypto/tls`.

**Cause.** `crypto/tls` reads records into a buffer that it never shrinks, and no budget counted it. There were three twins: a record that is never finished, the buffer of encrypted output, and the 8 KiB that each of the loop's own buffers could keep for ever.

**Fix.** The loop now treats the library's buffers like its own. It shrinks them every half second, and at once if all connections together keep more spare capacity than the budget allows. An unfinished record is charged to its user.
Encrypted output counts toward the same budget, and a buffer may keep only 1 KiB uncounted.

The library has no call for this, so `loop/tlsinput.go` finds three of its private fields by reflection. If a release of Go renames them, the loop leaves them alone, and a test fails.
Charging the buffers without freeing them would have left a small voter only a thousand clients with large values.

These are the leader's peaks with 9,900 connections, each of which has one `ECHO` answered, from one run each of `BenchmarkIdleTLSConnections`:

| command | before | after |
|---|--:|--:|
| 1 byte | not run | 106 MiB |
| 7 KiB | not run | 123 MiB |
| 150 KiB | 596 MiB | 213 MiB |
| 150 KiB, and then a record that lacks its last byte | 575 MiB | 200 MiB, and the user loses connections |

With 9,600 such connections, a full store, and 100 more that read none of their replies, the peak was 212 MiB.

**Cost.** A busy TLS connection allocates its input buffer again twice a second. Once the budget for spare capacity is used up, connections allocate buffers for each use. Neither was timed.

**Tests.** `TestIdleConnectionsKeepLittleOfTheirLargestCommand`, `TestAnUnfinishedTLSRecordIsReportedAndSurvivesShrinking` and `TestAnUnfinishedTLSRecordIsCharged`.
