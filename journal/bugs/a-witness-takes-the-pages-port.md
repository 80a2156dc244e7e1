# A witness took the page's port

**Found by** following the quickstart word for word. After `muster up`, `muster page` failed, since the first witness's HTTP port was 6999. No test uses the default ports.

The last release documents the page's port, so the witnesses begin three ports lower beside the default base port. Moving the page would have been a smaller change, and would have broken people's tunnels.

**Test.** `TestWitnessesLeaveThePagesPortFree`.
