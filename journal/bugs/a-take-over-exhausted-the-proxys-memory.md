# A take-over, or many groups' events, took the proxy beyond its memory

**Found by** an independent tester of guards (a model), on real processes. The pages were known from reading.

**How it showed.** One `SESSION.TAKEOVER` of 150,000 sessions with long tags took the proxy to 1,118 MiB, and had not ended after 90 s.

**Cause.** The Go client kept each session's labels for its result, of which the proxy needs only the key and the stamp. Nothing counted those, or the page that each consumer holds for each group.

**Fix.** The proxy takes the sessions one by one, and counts its rows as the connection's buffers. Four take-overs run at once. The same one now peaks at 222 MiB, and takes 15 s.
Each consumer may hold one page, and all share 16 MiB for more. A page that finds no room is dropped, and read again in its turn, while its consumer gives signs of life.

**Not chosen.** To reserve room before each read would let groups that are down keep it. One shared bound alone would let a consumer that has stopped starve the others.

**Cost.** A take-over of over a million sessions or so loses its reply and its connection, with the default buffers. `OWNER.FENCE` has no such limit. Beyond the bound a page is read twice.
Pages are not counted while they arrive, and neither are the kernel's buffers.

**Tests.** `proxy.TestATakeOverWhoseReplyOutgrowsTheBuffersIsFinishedWithoutIt` and `client.TestAConsumerHoldsOnlyThePagesThatFitAndGetsThemAll`.
