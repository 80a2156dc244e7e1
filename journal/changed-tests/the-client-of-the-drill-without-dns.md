# The drill's scene without DNS is judged by the Go client

**The failure.** In one run of `TestShortDrills/network`, "group 0 saved nothing for 10s" after DNS had stopped and the leader had been killed.
The record shows otherwise. A new leader answered 0.4 s after the kill, and saved the writes that were aimed at its address throughout. But the check counted only the writes of go-redis's cluster client,
which sent every attempt to the dead leader until DNS was back.

**Why the test was wrong.** go-redis looks a name up at every dial, and connects to a follower only when it reloads its map. Three of the four followers had restarted in the last 15 s.
With no connection to a live voter it can reach none, so no voter can help it. The scene passed whenever an earlier one had left it a connection, or an IP address in its map.
Only voters, commands and the Go client are promised to outlast DNS.

**What replaces it.**
- The scene counts the writes of a Go client that was given only names. Its faults, its seven seconds and its limit of ten are the same. The go-redis load still runs, and is recorded and checked.
- `TestWithoutDNSAStockClientFindsANewLeaderOnlyThroughAConnectionThatItHas` makes both cases certain. A go-redis that has connections must write again without DNS, and one that has none fails in its own look-up.

**Not chosen.** Listing voters by IP address would help only a client that had fetched that map, and would break the check of names in TLS.

**A second reader** accepts it. The faults and limits are the same, the released drill required no write here at all, and the stock client now has a test of its own.
