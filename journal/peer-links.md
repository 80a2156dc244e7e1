# Links that know which copy is speaking
<!-- topic: a voter -->

## The problem

A voter's certificate is in a file, so every copy of the voter has it. The gate needs to know which *process* sent
a message, and a roll call needs to know when a process is certainly gone.

## Decisions

**The boot key signs the connection.** After mutual TLS 1.3, each side signs its role, the connection's exported
keying material and its stated addresses. Two alternatives were considered and not built. A certificate made at
start for the boot key and signed by the voter's own would need every voter to be a certificate authority. Signing
each message would cost a signature a round, where this costs one a connection. The role is signed because both
ends export the same material, so a hello could otherwise be sent straight back.

**No RPC library.** Messages are one-way and may be lost, and what a library would add is goroutines for each
stream, which is the cost that [event-loop.md](event-loop.md) removes. The framing is a length.

**Links are found by boot key, and work in both directions.** A copy may advertise its original's name, and a moved
voter may not be in anyone's roster yet. Replying over the link on which a process proved itself serves both. An
address is only a way to meet someone. When two processes dial each other at once they keep both links and use the
one with the lesser rank, a number that both derive from the keying material. Closing the spare was rejected: a
closed link starts an election, and the two ends do not learn of both links at the same moment.

**The kernel notices dead links.** `TCP_USER_TIMEOUT` gives up on a link after 2 s without an acknowledgement.
Pings of our own would wake 2,000 idle processes. A timeout is never reported to the voter as a hang-up.

**A probe is suspicious of its own evidence.** Only a refusal, or a handshake that proves another process, counts.
Writing it turned up three ways to get a false refusal, each of which is now no evidence:

- a voter that listens on `0.0.0.0`: dialling that reaches the prober's own machine. Such a voter states its host's
  address instead if that is really its own, and otherwise warns that its death cannot be verified;
- a voter that listens on loopback, probed from another machine;
- a voter that closes its peer port early in shutdown. The port opens before the voter exists and closes after it.

A probe sends no hello. If it did, its closing would look to the probed process like the prober's death.

**The oldest handshake makes way.** With a plain limit on handshakes, that many idle sockets lock every peer out.
The first version cut the oldest off at once, which would let a crowd of honest TLS clients trample itself; each now
has a grace period, during which newcomers queue in the kernel.
