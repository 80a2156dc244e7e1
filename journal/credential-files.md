# Credentials follow their files
<!-- topic: users and keys -->

Certificates, passwords and the list of trusted authorities must be changed while 2,000 voters serve. [The bundle](bundle.md) brings new files to a host, and this entry is about how a running voter comes to use them.

The options were:

- A restart. Each one is a handoff, so a three-step rotation would be 6,000 handoffs.
- A signal. Kubernetes updates a mounted Secret without sending one.
- inotify or a timer. The default limit is 128 inotify instances for a user, and a timer is more wake-ups in 2,000 idle processes.
- Read the file for each new connection, and parse it only if the bytes changed. Chosen: no goroutine, and no state to go stale.

A file that is missing or half copied leaves the last good value in force. A half-copied password file would parse, as a shorter password,
so that file must end in a newline.

crypto/tls cannot swap a client's `RootCAs`, and checks the host that was dialled, which is wrong for a voter that has moved. So both ends verify
in `VerifyConnection`: the chain against the current trust file, and the fleet, group and slot from a URI in the certificate.

The danger in a rotation is taking a step before the last one has reached every host. Each voter therefore reports a digest of what it holds,
and `muster rotate` compares them all with its own folder first.
