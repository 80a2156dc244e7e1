# Bugs of the store and its connectors that stay open

Where no attempt is named, these are arguments, which nobody else has checked.

**A lookup misses a plain tag.** In one run another group took a plain `TAG`, and in the other it did not. The value's group is the same in both. So a fix must ask every group, which is `Equal`, or have the fleet declare its lookups' names, refuse `TAG` for those, and convert the sessions that exist. That was not built. A group could refuse `TAG` for names that it has seen as lookups, but the manual advises plain tags for common values of such a name.

**A plain scan's count wraps.** A cursor of 53 bits cannot tell all states apart, so some number of moves repeats one. Counting moves in place of hash slots would make that rarer, and needs a stored count. Anchored cursors have room for a wider tag, but the proxy packs them into 64 bits. Neither was built.

**One order of `Muster-Serial` for a resource.** Two subscriptions hear of changes 1 and 2, and the first one's notice of 1 is held up in the network. Whatever their serials are, the rule holds only if nothing later is sent until that notice is answered. Then one dead callback stops every other subscriber, which is also promised not to happen. So the rule is for each subscription. One chain for each resource was tried: a healthy subscriber then heard nothing while another was down, and `TestAFailingCallbackDelaysNoOtherAndKeepsItsOrder` failed. One chain for each host would not do either, since one function may have callbacks on several hosts, and one host may serve several functions.

**ETags during an upgrade.** After a new gateway has reclaimed a unique value, one of `85a9e87a` shows the session's version, as it always did after a reclaim, and answers 412 to the unchanged ETag. It accepts no stale one. The two would agree only if the new one had that bug too. Releasing the value at the PUT, so that nothing is reclaimed, cannot help: [the script](../test/openbugs/testdata/connectors/an-old-gateway-shows-another-etag.py) makes that PUT through the old gateway. A new name for the alias would spare the holder, but old gateways would then give the value to a second record.

**A snapshot that could not be loaded after random writes in a restore.** It did not show again in 1,500 runs of 100 random entries on a closed store of level 6, nor in 1,500 on an open one, with a load after every entry. An honest leader logs no client's write while its store is closed.
