# A voter dials from the wrong address, and listens on only one

**Found by** trying troubles from public reports on `939c3e24`.

**How it showed.** On hosts with two addresses, behind a firewall that admitted only the fleet's, no group formed. With names that have both kinds of address, a client that chose IPv6 could not connect.

**Fix.** A voter's connections come from its bound address. Without `--bind`, it listens on each of its name's addresses that is the machine's.
Its bound address, and so the evidence of its death, is still the first of them. Datagrams are taken only there, and so are sent to all of a name's addresses.

A wildcard listener would have been simpler, but would open the ports on networks that the name does not lead to.

**Tests.** `resolver.TestADialTriesEveryAddressAndComesFromTheSource` and `server.TestAVoterListensOnEachOfItsNamesAddressesEvenIfDNSHasFailedSince`.
