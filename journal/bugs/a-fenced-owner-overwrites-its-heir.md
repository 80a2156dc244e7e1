# A fenced owner could overwrite its heir's session

**Found by** a model that used the product as a new user would.

**How it showed.** After `OWNER.FENCE smf-a HEIR smf-b`, smf-a read a session, and updated it with the fence that it had read. The write was applied, though the tutorial said that smf-a was shut out.

**Cause.** A fence proves only that its holder has read the session since the last handover. A write did not say who sent it, and an instance that keeps no state reads the fence before every write. The example compared the owner by hand, and the tutorial did not.

**Fix.** Every write that takes a fence takes `IFOWNER owner`, which the state machine checks together with the fence. The Go client adds it to all of them once `Options.Owner` is set, in one function, and the tutorial sets that.

| option | why not |
|---|---|
| an option of each Go write, like `IfVersion` | it is the check by hand again: one forgotten call is the bug. `Touch` takes no options either |
| take the owner from the client's own creates | one process may act for many owners, as the released tutorial did, and a restarted one has created nothing |
| hide the fence from a fenced owner's reads | a read does not say who sends it either, and events and listings have fences too |
| `CLIENT OWNER` on the connection | the proxy and cluster libraries share and replace connections |
| have the client read and compare | a round trip for each write, and nothing for other languages |

A handover to the store's own owner has no `IFOWNER`, since that is how a session is taken over. The store already refuses a handover to a fenced owner.
An owner's `TakeOver` for a third owner is refused, since a fenced one could otherwise give its heir's sessions away.

**Below feature level 7** the write gets `ERR`, which names `upgrade --finish`. The leader's usual gate would have refused every command in the same request with `TRYAGAIN`, for as long as the client kept trying, or else ended the rollback unasked.
The ID is still looked up, as for any refusal of the frontend's. An op without the condition keeps its bytes, so a repeat across the upgrade has the same arguments.

**Cost.** The owner's name and a length in the log for each such write, and one comparison. A program that names no owner is as it was, and so can still write with any fence that it reads: nothing tells it from the heir.

**Tests.** `client.TestAFencedOwnerCannotWriteWithAFenceThatItHasRead`, `frontend.TestIfOwnerGuardsEveryWriteThatTakesAFence`, `sim.TestAFencedOwnerCannotWriteWithItsHeirsFence`, `sim.TestRandomWithNamedOwners`, and the tutorial's own program.
