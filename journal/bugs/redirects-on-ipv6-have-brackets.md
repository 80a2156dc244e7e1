# Redirects on IPv6 had brackets

**Found by** recreating public reports about Redis clients, on real processes.

**How it showed.** `MOVED` named `[fd00::3]:7006`. `redis-cli -c` failed, and phpredis hung.

**Cause.** Redis writes no brackets, and its clients split at the last colon.

**Fix.** Nor do voters, except after `CLIENT UNORDERED`. That is the Go client, whose released builds need the brackets, and whose redirects already have a form of their own.

**Tests.** `stock.TestEveryLibraryFollowsANewLeaderOnIPv6` and `frontend.TestARedirectToIPv6HasBracketsOnlyForTheGoClient`.
