# A voter that lacks an owner does not lead
<!-- topic: moves and backups -->

**The problem.** A host that was down during a resize came back with its old `fleet.toml`. Its voter was the preferred leader, so it was handed leadership.
It knew from the log that hash slots had gone to group 2, had no address for that group, and answered `TRYAGAIN` for their keys for ever.

Refusing to campaign would stop a whole group if all its up-to-date voters were behind in the log. Preferring whoever knows the most groups would move every leader
to the first host that gets new files. So a voter compares its own group's replicated map with its own files. If the map names a group that it lacks, it sends the notice
that a slow leader already sends, which asks the others not to hand it leadership, and which older builds obey. If it is elected all the same, it hands over to a voter that has sent no such
notice. If all five lack the files, the leader stays. Leadership returns three minutes after the files arrive.

Only the new files mend that voter's own map. Its answer to `CLUSTER SLOTS` costs a client one more redirect, and its anchors get `STALE`, so a stock client must ask
another voter for them. The Go client does.
