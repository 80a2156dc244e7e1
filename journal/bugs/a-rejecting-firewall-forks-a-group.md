# Three copies outside a firewall that rejects serve beside their originals

**Found by** the outside review of `6876a3c`.

**How it showed.** Three voters were put behind a firewall that rejects, and copies of their disks were started outside it. Within a second both sets were ready, and each handed one session to a different owner.

**Cause.** A probe took a refused connection for proof that the process was dead. A firewall sends the same packet as a closed port.

**Fix.** A refusal counts only on the word of that machine: a voter with that IP address must be able to bind the port. A prober on the same machine tries that itself. Any other looks for a voter of the fleet
there, at the peer ports that `fleet.toml` uses, and asks it on a TLS connection of its own. A shutdown notice, and another process that answers at the address, are evidence as before.
The bind uses `SO_REUSEADDR` and never listens, so it cannot keep a starting voter from its port.

A first version took an unconfirmed refusal for silence. The majority drill then failed: two survivors said `no-quorum`, and not that the missing voters must be started. Such a refusal now still lets a group latch.

Two cheaper tests were considered and not built. `IP_RECVERR` tells an ICMP refusal from a closed port, but not a forged reset. A link that ends with a FIN does suggest that the process has exited,
but a proxy sends one too, a process with unread data does not, and after a power cut nobody has seen it.

**Cost.** Availability, in one case: three voters of a group are killed, start at other IP addresses, and leave no voter of the fleet on their old machines. That group used to restart by itself,
and now waits until a voter runs there, or for `recover`. It is the usual case only where each machine has one voter. Pods with IP addresses of their own always need `recover` after such a kill; a probe used to
catch the moment before the address vanished, if it was lucky. The peer port has one more TLS application protocol. An older build does not answer it, and still believes a refusal itself.

**Tests.** `TestARefusedConnectionLatchesButStartsNoRollCall`, `TestCopiesOutsideAFirewallThatRejectsLatchAndDoNotFork`, `TestVotersThatAreKilledAndMovedRestartOnTheWordOfTheirOldMachines` and `TestAVoterSaysThatAPortOfItsMachineIsVacantOnlyIfNothingListensThere`.

**A second reader** saw the test with a firewall fail when a bare refusal was believed again, and ran it and the tests of killed pods three times under the race detector. Drains with racing copies, on four seeds, needed no operator.
Reading found no false confirmation through a mapped port or a wildcard listener. A voter with the same IP address in another network does give one, which is [the open bug](a-copy-that-looks-like-a-restart-serves.md).
