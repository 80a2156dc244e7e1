# Bugs of the store and its connectors that stay open

Only the last was tried on code. The rest are arguments, which nobody else has checked.

**A lookup misses a plain tag.** In one run another group took a plain `TAG`, and in the other it did not. The value's group is the same in both. So a fix must ask every group, which is `Equal`, or have the fleet declare its lookups' names, refuse `TAG` for those, and convert the sessions that exist. That was not built. A group could refuse `TAG` for names that it has seen as lookups, but the manual advises plain tags for common values of such a name.

**A plain scan's count wraps.** A cursor of 53 bits cannot tell all states apart, so some number of moves repeats one. Counting moves in place of hash slots would make that rarer, and needs a stored count. Anchored cursors have room for a wider tag, but the proxy packs them into 64 bits. Neither was built.

**One order of `Muster-Serial` for a resource.** Two subscriptions hear of changes 1 and 2, and the first one's notice of 1 is held up in the network. Whatever their serials are, the rule holds only if nothing later is sent until that notice is answered. Then one dead callback stops every other subscriber, which is also promised not to happen. So the rule is for each subscription.

**ETags during an upgrade.** After a new gateway has reclaimed a unique value, one of `85a9e87a` shows the session's version, as it always did after a reclaim, and answers 412 to the unchanged ETag. It accepts no stale one. The two would agree only if the new one had that bug too.

**The proxy's second timeout.** A group can fail just after any probe. A shorter timeout for the write would leave its outcome unknown and end the connection, and a library resends after that too.

**A snapshot that could not be loaded after random writes in a restore.** It did not show again in 1,500 runs of 100 random entries on a closed store of level 6, nor in 1,500 on an open one, with a load after every entry. An honest leader logs no client's write while its store is closed.
