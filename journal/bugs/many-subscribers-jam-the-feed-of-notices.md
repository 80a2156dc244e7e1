# Many subscribers jammed the feed of notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** With 250 hosts, a bulk delete of 240 records made the feed fail every second, and a tenth of GETs got 503.

**Cause.** Each chain took a search, with no bound on their sum. One `ErrOverloaded` ended every group's page, which then began again.

**Fix.** The outbox has at most 512 calls in progress, and waits out an overload. One search covers 127 chains. A page's hosts share a bound on posts, and the time for posting grows with the notices in hand: otherwise healthy hosts would be shunned for the gateway's own load, and fill the lanes.

**Cost.** A callback that hangs holds up a page for 250 µs more for each notice in hand.

**Test.** `udsf.TestManyHostsDoNotFailAPageByOverloadingTheClient`.
