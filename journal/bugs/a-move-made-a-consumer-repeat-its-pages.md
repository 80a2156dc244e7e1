# A move made a consumer repeat its pages, and so miss events

**Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** A consumer could handle 200 events a second, and got 160. During a move of 8,001 hash slots half of its pages were repeats, and it lost 512 events.
With a move during a paced take-over, a consumer lost 13,989 of 32,000 handovers.

**Causes.** A feed belonged to an anchor, and each step of a move changes the anchors.

1. When any feed ended, `consume` started one for each new anchor, even in a group whose old feed still held a page. Both got that page.
2. A voter accepts an acknowledgement with the anchor of its read. But the client refused it with a `STALE` of its own if it had a newer map by then, since it audits its writes only for the present anchor.
   A client that also runs the take-over always has the newer map, which is why a second proxy did better. The signs of life were refused in the same way.
3. By reading, an acknowledgement was also lost if its anchor's own hash slot had left, or if a new leader did not know the old anchor.

Once the consumer had lost an event it no longer counted as working, so the take-over stopped waiting for it.

**Fix.** A feed belongs to a group, and lasts until that leaves the map. Each of its commands takes the group's latest anchor, and is repeated after `STALE` (`client/feedanchor.go`).
A cursor goes with another anchor only within the continuity of its page. Otherwise a consumer that slept through a shrink and a grow could acknowledge events of the new group that has the old one's number.
The proxy, the gateway and consumers of expiries all use this code.

| option | the move | the move in a take-over |
|---|---|---|
| before | lost 512 | lost 13,989 |
| one feed for each group, which still ends with its anchor | lost none | still lost events, in two runs of two |
| **a feed that outlasts its anchors** | lost none, and 32 of 20,730 came twice | lost none |

By reading, the repeats that are left are of events that moved with their hash slots while their page was being handled.

**Cost.** None was seen. A feed no longer goes back to small pages at each step.

**Tests.** `client.TestAPageThatIsHandledDuringAMoveComesOnce` and `client.TestACursorIsNotSentWithANewAnchorInAnotherContinuity`.
