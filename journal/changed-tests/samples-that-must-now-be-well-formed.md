# Samples that must now be well formed

`message.Parse` now [checks every message](../bugs/a-stored-ballot-crashes-every-coordinator.md). At first it refused an empty `Prepare`, and `formats.TestPeerMessages` then silently left that kind out of its golden file. It is back, and that test now skips only unknown kinds.
The addresses in `routes.TestTheLargestRouteFitsInADatagram` are as long as before, but are now a host and a port, since [others are refused](../bugs/a-malformed-route-shuts-clients-out.md). No assertion has changed.
A second reader checked this against 6876a3c, and found both tests as strict as they were.

The test of the open bug then sent an entry that does not parse. Its old heartbeat no longer crashes a voter, and is a case of `TestASeatedThiefCannotTripRaftsAssertions`.
A second reader checked this, and it is as strict: the panic comes from the voter's decoding of the entry, and the same entry without its stray byte causes none. The test now also refuses to count a panic of the simulator's referee.
