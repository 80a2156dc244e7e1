# Stealing each key in turn
<!-- topic: users and keys -->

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

## The other credentials, bad bundles, clocks and disks

The first review had only read about these. A second, by someone who had written none of the code, tried them on `12ce355`: two groups on six loopback hosts, with TLS and passwords, and no load.
Datagrams and offers were forged by a small program. Clocks were shifted, a process at a time, in a build whose `time.Now` adds an offset (`go build -overlay`). Full disks were a 1 MiB `tmpfs`.
The fixed code then went through the cases in bold again. The offers and the operator's full disk were tried only on that code.

| stolen or wrong | what was tried | result |
|---|---|---|
| a group's key alone | false routes and marks | No voter answered them |
| `hints.key` alone | the same, and its login | Routes and marks were refused. The login could neither read nor write, and failed after `rotate hints` |
| both | a route with the highest version | It misdirected `redis-cli`, and `status` passed. `rotate routes` ended that |
| | a mark from the far future | The group latched, and `recover` refused. After `rotate routes` it served with nothing lost, and without the restart that the steps asked for, and that `muster restart` refused |
| nothing | that same remedy, on a group that really had been rolled back | **It served an old value, with no `recover` and no warning.** `host remove` already waited for every group to serve before it renewed these keys, and now `rotate routes` does |
| a user's password, and the default user's | reading and writing within and beyond its prefixes; a new consumer | The prefixes held. Each password failed after its rotation. The steps now say that consumers stay |
| the backup's key | decrypting a backup; restoring it to its fleet | It read the sessions, and could restore nothing |
| a join file | starting it while its host was down | It was given the seat, as documented. After `host revoke` it had no quorum but still read status, and after `host remove --gone` nothing |
| the authority's key | adding a user and a host; listing its own operator's key between the owner's first two steps | **After `rotate operator`, a new authority and a new password, it read that password and added a user.** The steps now rotate the operator's key after `authority begin` too. A thief that also held a seat was then shut out |
| bundles | old, cut short, altered, empty and another fleet's, offered to every voter, and served to `pull` from a host's address | No file changed |
| | a host's own bundle cut short, with its join file still in the folder | **It went back to the join file, admitted a removed user and listed the old operator's key,** until it reached another host. It now keeps its files |
| the operator's clock | 30 days either way, for `rotate certificates` | It was refused |
| | 30 days ahead, and one host's too, as when commands are run on a host | **Every host took certificates that were not yet valid, `status` passed, and after a stop of all hosts no voter started.** Most hosts must now agree with the clock, and `status` tells of a certificate that a voter cannot use |
| | 400 days ahead for `form`, and right for `recover` after a rollback | **`recover` refused, blamed the clock, and suggested `rotate routes`.** It now outranks marks within 2^24 terms of the disks', whatever the clock says |
| | 30 days ahead for `init` | No voter started, and the error showed both dates. A new authority and new join files mended that |
| a host's clock | 30 days behind during a rotation; 800 days ahead | The fleet served, and no session expired early. The host that was behind could not restart its voters until its clock was right |
| every clock | past the certificates' end | `rotate certificates --unchecked` mended it with no restart |
| a full disk | on a host, while a user is removed | The command and `status` named the host, which admitted that user until it had room, and then caught up by itself |
| | in the operator's folder | The commands failed, and worked once there was room |

A check of the clock in `form` was the other way to keep eras from the future. It was not built, since it must allow some error, and an error of any size blocks `recover` for as long.

## Limits that were closed later

Each was first reproduced on running voters. [bugs.md](bugs/README.md) names the tests.

| limit | the rule now | the other way |
|---|---|---|
| A host whose `bundle` was deleted took its old join file, or an old bundle from another host | It keeps a second copy of the bundle's head among its credentials, and compares with that | Deleting the join file does nothing about another host that is behind |
| A host with a full disk kept a removed user | It keeps a file of 1 MiB, plus twice its bundle, and gives that up for a change that does not fit | Users held in memory are lost in a restart, and reach one voter of the host. Stopping such a host would let `user add` cause an outage |
| `status` passed a forged route | A leader reports when the map has another leader or other members for its group | Comparing maps fails, since every voter has the same forgery |
| `status` missed a process whose name led to its copy | A look asks the bound address of every known process of a slot, unless the slot's incumbent answers and is not latched | Asking them always would wait two seconds for pods that are long gone |
| An edit of every port reached no host, nor did any other change until the edit was undone | Bundles are offered at the addresses before a change too. `apply` refuses to change three of a group's addresses without `--force` | |
| The remedy for a false mark voided every group's marks | `rotate routes --group G` | |

The reserve was tried on a full 64 MiB `tmpfs` that a host's folder shared with its voter, while one client wrote, with 20 changes of users in each run. The host took all 20, and all 20 again
beside a program that tried to append 4 KiB ten times a second. **Beside one that retried writes of 1 MiB with no pause it took one,** since that program got the room. The command then names the host, as before.

## What cannot be fixed here

- **Clients know nothing of revocations.** A stock Redis client checks only `ca.pem`. Short-lived certificates would bound the harm, but a fleet must restart with the operator's machine off.
  So the steps for a stolen host now rotate the authority before the passwords, and after that `redis-cli` refused the thief.
- **An earlier copy of a host that had every certificate** still yields the keys. Sending each host a fresh key would not help, since it would be encrypted to the old one. Only a new join file does.
- **A thief of the operator's key can sign a bundle that operators cannot decrypt.** A folder that has the authority's last change replaces it. One that must `pull` first cannot. Both were reproduced.
  Passing over the unreadable part would leave a folder with no users or passwords to go on from.
- **A false mark cannot be told from a true one,** so its remedy voids the true marks of that group too.
- **With five empty disks,** `recover` still refuses the marks of a group that was formed by a clock that was ahead, since it has no term to compare them with. This was not tried.
- **A host that a thief runs** sees the login with which commands read status, which lasts until `rotate operator`. It gives no order.
