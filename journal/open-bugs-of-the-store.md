# Bugs of the store and its connectors that stay open

Where no attempt is named, these are arguments, which nobody else has checked.

**A wider tag in cursors.** Anchored cursors have 15 bits to spare, which would make [a shared tag](../docs/known-issues.md#a-listing-across-a-restore-that-nothing-remembers-can-skip-sessions) rarer, though never impossible. We gave the proxy a cursor with a tag of 27 bits. Its next page was an error, since it packs the tag with the map's hash and the group into 63 bits. Released proxies pack it so too, and could not scan a restored fleet. So the tag keeps 12 bits.

**node-redis after a power cut that one voter does not survive.** A voter that has just started names each group's preferred leader, and node-redis waits for ever for one that is down: calls on 3 of 9 keys hung. We tried a `reconnectStrategy` that gives up after 20 attempts. All 9 keys then failed for good, even with no voter down, since the library keeps a client that has given up. So [the advice](../docs/limits.md#faults-of-other-programs) stays. Holding the map back until every leader is known would shut clients out while any group is down, and was not built.

**Selected events in the formula for memory.** It did not reproduce. Under the strains of `test/memory_test.go`, with a stopped consumer and the least budget, 256 MiB, voters peaked at 226 MiB, and at 224 with `NOVALUES`. A term for three copies of the events would cut the store under that limit from 32 MiB to 8, so running fleets would be full after their upgrade. The formula stays.

**A voter that returns with less memory than its store.** It reproduced: under 256 MiB, with a store of 300 MB, the kernel killed it. Every voter holds the whole store, so no code can make it serve.

**One user's timers.** On a busy machine, a lone writer's median was 2 ms, then 30 ms beside 19,000 sessions at `EVERY 10`, and 23 ms beside 200,000. So the bound for each entry does limit the harm. We tried a sixteenth of `timerWork`, and the medians were under 3 ms. But each entry then fires a sixteenth as many timers, whoever set them, and absolute expiries are among them. It would make a slow write into a late expiry, so it was undone. Each figure is from one run. It has been [fixed since](bugs/rapid-timers-held-up-other-users.md).

**One order of `Muster-Serial` for a resource.** Two subscriptions hear of changes 1 and 2, and the first one's notice of 1 is held up in the network. Whatever their serials are, the rule holds only if nothing later is sent until that notice is answered. Then one dead callback stops every other subscriber, which is also promised not to happen. So the rule is for each subscription. One chain for each resource was tried: a healthy subscriber then heard nothing while another was down, and `TestAFailingCallbackDelaysNoOtherAndKeepsItsOrder` failed. One chain for each host would not do either, since one function may have callbacks on several hosts, and one host may serve several functions.

**ETags during an upgrade** have been [fixed since](bugs/an-old-gateway-showed-another-etag.md).

**A snapshot that could not be loaded after random writes in a restore.** It did not show again in 1,500 runs of 100 random entries on a closed store of level 6, nor in 1,500 on an open one, with a load after every entry. An honest leader logs no client's write while its store is closed.

**node-redis, a second look.** A refusal of the map for node-redis alone, until a voter has heard from every group, was weighed and not built. Only departures from `fleet.toml` are spread, so a voter cannot tell a group that it has not heard from one whose preferred voter leads. That takes a new datagram. No proof says that it cannot be fixed.
