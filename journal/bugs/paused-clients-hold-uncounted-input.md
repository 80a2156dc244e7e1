# One user's unfinished commands took a leader past its memory limit

**Found by** the outside check of the promises.

**How it showed.** In [the outside check](../runs/promises.md), 1,500 TLS connections each logged in, sent most of a 200 KiB `SET`, and redialled when dropped.
A leader with `max_store_mib = 32` reached 276 to 286 MiB, where the documents promise 256. A heap profile had up to 172 MiB in input buffers, whose budget is 40 MiB.

**Cause.** Until a client is trusted, the loop offers each TLS record of a read by itself. A busy leader paused the connection at the first record, which held the password.
The rest of that read, up to 256 KiB, was then kept without being offered, and a user was charged only for what had been offered.

**Fix.** The loop tells the handler how much it keeps for a paused connection (`loop.Meter`), and the user is charged for it. Two other kinds of input that nobody counted are bounded too.
A dropped connection gives up its input at once, and not after the turn's other reads. The unused capacity of input buffers has the same limit as that of output buffers.
The same flood then peaked at 192, 195 and 205 MiB. With whole commands of 500 KiB it peaked at 210 MiB.

**An attempt that failed.** Releasing dropped connections' input at once was not enough by itself: the two floods reached 276 and 415 MiB.

**Cost.** A crowd that sends large commands right behind its passwords now loses connections at the documented limit, as any other does. Past the limit on unused capacity, an input buffer must grow again for each large command. Speed was not measured.

**Tests.** `TestAHandlerThatPausesDuringAReadIsToldOfTheRest`, `TestADroppedConnectionGivesUpItsInputAtOnce` and `TestInputBuffersKeepLittleUnusedCapacity` each fail without the fix.
`TestInputThatWaitsBehindAPauseIsCharged` checks the charge. [Many more connections](idle-tls-connections-outgrow-a-small-voter.md) passed the limit in another way.

A second reader read the change for a use of the released buffer, and for copying that a slow sender could make quadratic, and found neither.

**A second reader** found nothing. Two hundred random streams, plain and under TLS, with pauses, partial reads, drops and a tiny limit on unused capacity, arrived intact and left the count of that capacity at zero.
Five floods of 1,500 plain connections, such as a whole large command followed by part of another, took a leader that held 25 MB of sessions to between 93 and 205 MiB, in one run each.
