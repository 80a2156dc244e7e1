# Thousands of TLS connections took a small voter past its memory limit

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** After [a related fix](paused-clients-hold-uncounted-input.md), one user opened 8,000 TLS connections, sent one command of 150 KiB on each, and left them idle.
Within 8 s a leader with `max_store_mib = 32` had reached 320 MiB, where the documents promise 256. A heap profile had 159 MiB in the buffers of `crypto/tls`.

**Cause.** `crypto/tls` reads records into a buffer that it never shrinks, and no budget counted it. There were three twins: a record that is never finished, the buffer of encrypted output, and the 8 KiB that each of the loop's own buffers could keep for ever.

**Fix.** The loop hands TLS one record at a time, so its buffer grows to at most about twice the longest. That record and the handshake are charged to the connection's user until it closes.
When the clients' budget is used up, and most of that user's part is such room, it loses idle connections first. Encrypted output counts toward the budget for spare capacity, and a buffer may keep only 1 KiB uncounted.

These are the leader's peaks with 9,900 connections, each of which has one `ECHO` answered, from one run each of `BenchmarkIdleTLSConnections`:

| command | before | after |
|---|--:|--:|
| 1 byte | not run | 158 MiB |
| 7 KiB | not run | 169 MiB |
| 150 KiB | 596 MiB | 211 MiB |
| 150 KiB, and then a record that lacks its last byte | 575 MiB | 198 MiB, and half of the commands are not answered |

With 9,600 connections, a full store, and 100 more that read none of their replies, the peak was from 212 to 217 MiB for commands of four sizes.

**Cost,** before the buffers were freed again (see the end). The smallest voter kept only about 2,200 TLS connections that have sent 16 KiB at once. A voter of the default size has room for all 10,000. Once the budget for spare capacity is used up, connections allocate buffers for each use. Speed was not measured.

**Earlier attempts.** The first fix freed the library's buffers, by finding three of its private fields by reflection. It kept every connection, and peaked at 213 MiB. A second reader sent it records and key updates in pieces, under the race detector, and it lost no byte.
But the bound would have been lost in silence with any release of Go that changed those fields, and so would [the dating of a backlog](a-slow-link-hides-a-backlog.md). So it was replaced.
Leaving the first 4 KiB of each connection uncharged gave a peak of 253 MiB, which is too close to the limit.

**Tests.** `TestAnIdleConnectionKeepsLittleBeyondWhatItsHandlerIsTold`, `TestRecordsAndKeyUpdatesThatComeInPiecesAreFollowed`, `TestTheRoomThatTLSKeepsIsCharged` and `TestIdleTLSConnectionsMakeRoomForTheirUsersCommands`.

**A third reader** opened 9,980 TLS connections to a voter of the default size, and had 40,000 bytes echoed on each. Every echo was exact, and every connection then answered again. So did as many more, once those had closed.
`TestACrowdsTLSBuffersCostAnotherUserNothingAndAreRefunded` adds that a crowd, with or without a password, costs a smaller user no connection, and that nothing stays charged.

**The buffers are now freed as well as charged.** With the charge alone, a connection kept 27 KiB where the first fix had left it under 8, so its test had become less strict. No call of `crypto/tls` frees them, so the loop again finds the three fields by reflection.
It frees them once a connection has been idle for a second, or at once if all such buffers together exceed the budget for spare capacity. No limit rests on that: if a release of Go renames the fields, the charge still holds, and `TestIdleConnectionsKeepLittleOfTheirLargestCommand` fails.
The benchmark's four peaks were then 121, 117, 160 and 202 MiB, and all 9,900 connections were answered in the first three cases. The cost is an allocation for each read of large records beyond that budget, which was not timed.
`TestTLSKeepsItsBuffersOnlyWhileAConnectionIsInUse` covers the idle case.

**A fourth reader** checked why reflection had been dropped. The bound and the dating of a backlog had rested on it, and neither does now. Only the loop touches those fields.
Against a real group built with the race detector, 60 connections had 1,576 commands echoed, each cut inside a record, with pauses long enough for the buffers to be freed. OpenSSL updated its key 16 times between large commands. Every echo came, the 1,576 were exact, and no race was reported.
