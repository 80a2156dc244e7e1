# A caller with no credential exhausted a gateway or a proxy

**Found by** an independent tester of the guards (a model).

**How it showed.** 44 HTTP/2 connections with no token sent 4 MB of requests, took no replies, and brought a gateway past 3 GiB. 900 unfinished requests to a proxy's metrics took that to 2 GiB.

**Cause.** Each listener had a server of its own, and none bounded the product of connections, streams and headers. HTTP/2 can name 58 KiB of headers in 15 bytes, and a refused request kept them until its reply was taken.

**Fix.** Package `web` serves the gateway, both ports of metrics, the guard and the page. Until a request has been admitted, its connection is one of a bounded number of strangers. It may send no second request, and only 64 may send over 8 KiB. Admitted requests' headers have one bound together.

**What would not do.** A 401 with no body still blocks on a full socket. Counting in the handler misses the malformed requests that Go answers itself. So the server does its own TLS, and counts a stranger's frames. A voter's port keeps its own server, which already had such bounds.

**What failed.** At first a gateway had room for 1,024 strangers, however empty it was. An independent tester of the fixes (a model) connected 2,000 callers with good certificates at once, and up to 673 were cut off. Strangers now use the free room too. That alone would let their headers take five times the memory, so the old bound stays for those that have sent over 256 bytes of HTTP, or 8 KiB of a handshake. A good caller is among them only for a moment.

**Cost.** A caller whose first token is bad must connect again. If over 1,024 are part way through their first request at once, some are cut off. The guard reads a review of 128 KiB at most.

**Tests.** `web.TestAStrangerGetsOneRequest`, `web.TestOnlyAFewStrangersMaySendLongHeaders`, `web.TestStrangersCrowdOutOnlyEachOther`, `web.TestCallersThatConnectTogetherUseTheFreeRoom`, `web.TestOnlyAFifthOfTheRoomHasStrangersUnfinishedRequests`, `web.TestTheConnectionWithTheMostHeadersIsClosed` and `udsf.TestEveryOpenPortRefusesForeignNamesAndLongHeaders`.
