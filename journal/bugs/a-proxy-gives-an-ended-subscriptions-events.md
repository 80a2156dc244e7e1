# A proxy gives an ended subscription's events

**Found by** an independent tester (a model), on real processes. It takes no fault, and is [still open](../../docs/known-issues.md#a-proxy-can-give-events-of-a-subscription-that-has-ended).

**How it showed.** A consumer of `a:` was read once through one proxy. Through another it was unsubscribed, and subscribed for `b:`. Seven seconds later the first gave an event of `a:`.
In one more run, the old page's acknowledgement cost the new subscription none of its eight events.

**Cause.** The proxy fetches a page of each group ahead, and `lend` never asks whether that subscription still exists. Only an `UNSUBSCRIBE` through the same proxy drops the pages.

**No fix was built.** One is possible. These were weighed:

| option | |
|---|---|
| Read the consumer's version before each page is fetched, and again when a program takes it | It is right. But it adds two reads to every page, and the proxy must learn which group a page is from. A dead group's page must also be set aside, or it would hold up the reads of the others |
| Fetch a page again once it has waited a second | It only shortens the window |
| Fetch only while a read waits | Each read would wait for a fetch, and the pages of the groups that came second would be thrown away |

**Test.** `proxy.TestOpenBugAPageThatWasFetchedAheadIsLentWithoutAskingTheFleet`.
