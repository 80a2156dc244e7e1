# Stealing each key in turn

**Problem.** [SECURITY.md](../SECURITY.md#after-a-theft) says what to do after a theft. This review asked what a thief still has once the owner has done that, and whether a thief can stop the owner from doing it.
The tests are in `cmd/muster/theft_test.go` and `fleet/bundle_test.go`.

| stolen | what was tried | result |
|---|---|---|
| the operator's key | using `hints.key`, which that key decrypts, after `rotate operator`, a new password and a restart | **It still read the voters' status.** `rotate operator` now renews it |
| | a bundle of nearly 128 MiB | The hosts took it, and the owner's replaced it all the same |
| | a bundle that moves every voter to other ports | The owner's commands reach nobody. New join files bring the hosts back, and the steps now say so |
| | a bundle with another `routes.pub` | Found by reading: only the command checked that this needs the authority. The file is now in the part that the authority signs |
| a host's key or join file | offers that never end, since a voter read one offer at a time | **`host revoke` took ten seconds, and with 200 offers a second it missed two hosts of four.** Hosts may no longer offer, and the authority's offers neither queue nor are evicted |
| | the login that an operator had sent to that host | Found by reading: it was the same everywhere, for ever, and would have undone the last fix. It now signs a value that only its TLS connection has |
| | waiting for `rotate operator` from the other side of a split | Found by reading: that undid the revocation. It now refuses |
| a removed host's whole disk | starting it | Peers refused it, and it could fetch no bundle and read no status |
| | listening at its old address, with its certificate | **`redis-cli` gave it a user's password**, as it would a new one. See below |
| | the other voters' certificates, on a host from before bundles | They yield the other hosts' keys. A host now deletes them when it takes a bundle |
| a voter's certificate | working out its host's key | That works for a host's first certificate, so the steps now treat this as the theft of the host |

Forged, replayed and split bundles, and a removed user's return, were read against their existing tests, and no way round was found. Bundles have no dates, and a version number decides nothing.
A group's key, `hints.key`, a user's password, the backup's key and the authority's key were reviewed only by reading.

## What cannot be fixed here

- **Clients know nothing of revocations.** A stock Redis client checks only `ca.pem`. Short-lived certificates would bound the harm, but a fleet must restart with the operator's machine off.
  So the steps for a stolen host now rotate the authority before the passwords, and after that `redis-cli` refused the thief.
- **An earlier copy of a host that had every certificate** still yields the keys. Sending each host a fresh key would not help, since it would be encrypted to the old one. Only a new join file does.
- **A thief of the operator's key can sign a bundle that operators cannot decrypt.** A folder that has the authority's last change replaces it. One that must `pull` first cannot. This was not reproduced.
- **A host that a thief runs** sees the login with which commands read status, which lasts until `rotate operator`. It gives no order.
