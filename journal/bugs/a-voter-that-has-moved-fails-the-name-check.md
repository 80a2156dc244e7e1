# A voter that had moved failed the TLS name check

**Found by** recreating public reports about Redis clients, on real processes.

**How it showed.** A voter was started on a spare host with `--host`, and came to lead. redis-py, GLIDE, redis-rb and Lettuce refused its certificate, and have no plain setting for the fleet's server name.

**Cause.** The certificate named only its home host.

| option | |
|---|---|
| more names in that certificate | revocation finds a host's certificates by name, in released builds too. Revoking one host would cut off all |
| the voter signs for its new host | it would need an authority's key |
| **a second certificate for the same key** | it names no slot, so only clients accept it, and they know nothing of revocations anyway |

**Fix.** The second certificate has a wildcard for each domain of the group's hosts, since a spare need not be in `fleet.toml`. It also has up to 256 of the fleet's hosts that are addresses or short names. Every domain of the fleet would be 400 names on Kubernetes.
The client port shows it only to a client that has dialled a name which the first lacks.

**Cost.** A stolen certificate can pose as any host of those domains, to a program that trusts the fleet's authority for other things. A voter's file is about twice as long.
A fleet gets the new certificates at its next renewal. A spare in another domain, or at an unlisted IP address, still needs the server name.

**Test.** `fleet.TestAStockClientAcceptsAVoterAtTheHostsThatItMayMoveTo`.
