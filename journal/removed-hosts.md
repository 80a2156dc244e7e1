# What a removed host knows
<!-- topic: users and keys -->

`muster host remove` [moves a host's voters away](relocation.md). But its disks still hold keys, and may never be wiped. So the command ends by making them useless, with no restart.

| secret | what it would allow | what `host remove` does |
|---|---|---|
| its own key | reading later bundles | revokes it |
| its voters' certificates | claiming those slots | revokes them with the key |
| the keys of its groups | false routes and marks, and releasing alias reservations | renews every group's, since nothing records which groups a host has had |
| `hints.key` | reading status, and forging alias tokens | renews it |
| the hashes of passwords | nothing, as passwords have at least 100 random bits | nothing |
| the passwords of clients that logged in to it | all that those users may do, if the host was taken over | nothing: only the clients' owners can change them |

Voters used to read the shared keys only when they started, and the first design ended a removal with a rolling restart. But for as long as that takes, half the fleet refuses the other half's routes and marks, and writes
that add an alias get `ERR`. So voters now follow both keys, and the two halves disagree only while the bundle spreads. Routes and marks are repeated anyway. An alias token is not, so `hints.key` changes in two bundles. The first lists the old key and
the new one in a file, and for three minutes from that file's arrival a voter accepts the tokens of both. The second puts the new key in use.

New keys void the old marks, so they are renewed only while every group serves and can make new ones.

## What went wrong

The first version of the change of `hints.key` kept the old key only in each voter's memory, and had the voter go on issuing with it for 30 seconds. Every test passed. Then a trial on 15 loopback hosts, under `muster bench`,
removed hosts and restarted the rest straight afterwards, and 165 creates with aliases were rejected: a voter that has just started knew only the new key. Both keys are now on disk.
The same trial then had no failed call and no wrong answer among 436,523. It ran on a machine that was busy with other work, so its latencies say nothing.
