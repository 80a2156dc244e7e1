# Reads that waited for dead groups stalled the proxy's healthy ones

**Found by** an independent tester (a model), on real processes.

**How it showed.** A command to a healthy group waited for about 30 s, in two cases.

- Two of three groups stopped while 80 connections sent `SESSION.DESCRIBE`, each of which takes 1.3 MiB of the bound on work.
- One group was down, and 40 connections looked up its sessions by aliases of the healthy group.

**Cause.** A read that had begun before its group was known to be late kept its room for a whole timeout. And a look-up is charged to its alias's group, though it waits for its session's.

**Fix.** Every half second, a waiting read asks whether its group is late, and if so gives its room back. A look-up, or a write that reserves an alias, does so after half a second in any case.
A request that has waited for room takes it anew if its group has become late meanwhile.

**Cost.** Such reads count toward `--max-buffers-mib` sooner. So very many waiting look-ups can get their connections closed, as they could after a timeout before.

**Tests.** `proxy.TestReadsOfGroupsThatTurnOutToBeDownGiveBackTheirRoom` and `proxy.TestLookUpsThatWaitForAnotherGroupGiveBackTheirRoom`.
