# Thousands of TLS connections take a small voter past its memory limit

**This bug is open.**

**How it showed.** After [a related fix](bug-paused-clients-hold-uncounted-input.md), one user opened 8,000 TLS connections, sent one command of 150 KiB on each, and left them idle.
Within 8 s a leader with `max_store_mib = 32` had reached 320 MiB, where the documents promise 256. A heap profile had 159 MiB in the buffers of `crypto/tls`.

**Cause.** `crypto/tls` reads records into a buffer that it never shrinks. After one large command, a connection keeps about 39 KiB more. No budget counts that, and a voter admits 10,000 connections whatever its memory.

**Why it is open.** No fix was tried, for lack of time. The library has no call that releases the buffer. Charging it to the clients' budget, or lowering the default of `--max-clients` to fit,
would leave a small voter only one or two thousand connections, and so could turn away the honest clients of a fleet that works today. Charging only the connections that have sent large records is the next thing to try.

**Meanwhile.** With `--max-clients 1500` the same flood peaked at 230 MiB, in one run. With either limit, the slowest honest write took 7 to 8 s, on a machine that was heavily overloaded by other work.

**Test.** `TestOpenBugIdleTLSConnectionsOutgrowASmallVoter` measures what a connection keeps.
