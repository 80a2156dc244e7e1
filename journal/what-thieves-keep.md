# Which of a thief's powers are limits, and which are bugs
<!-- topic: users and keys -->

It had been argued that nothing more is worth doing about a stolen voter's keys: a false latch, survey, record or note "loses nothing, and that thief can take a seat".
A second reader (a model), who wrote none of the arguments, read them with their tests. It built none of the fixes below, so those are leads.

**The general argument fails.** A seat needs that slot's voter dead or silent for three seconds. A false note stops a group whose five voters are well, and a planted record outlasts the thief's visit. So those are further powers, and each needs a proof of its own.

| power | verdict | why, or the fix in sight |
|---|---|---|
| a seated thief is believed | **stands** | followers get the same bytes as from an honest leader |
| an empty disk and a certificate get a seat | a choice, and it **stands** | admitting only the addresses of `fleet.toml` would end unaided rebuilds at spares and on pod networks. Whoever has a host's certificate usually has its disk too, and promise 4 must seat that |
| a false fork, with a disk and a certificate | **stands** | [one survivor has no more](proofs-of-the-limits.md#a-false-fork) |
| the same with a certificate, in a witness of release 5 | **stands**, while snapshots of that time may exist | the passes in its records could serve as a secret, but such a snapshot has none of those either |
| holding up a restart | **does not stand** | in its test five disks that have the pass all answer, and a sixth process without it overrules them. The attempt that failed ignored only one kind of answer. Let an answer with a proof displace any unproved one of its slot. An honest empty disk is alone in its slot, so it loses nothing. A thief in the slot of a dead voter would remain |
| planting a record | **does not stand** | a first Create is believed on one certificate. It is rare, and on no write's path, so it could need a second slot's signature or the operator's |
| a false note, with a disk and a certificate | **does not stand** | the argument is about cost: two slots for each note. But only a Take, a Delete or a note that raises the term would need them, if the record then kept that leader's boot key. That is a cost for each election |
| revoking a made-up token | **does not stand** | a stolen folder is enough, since the token's key and the group's key are both in it. Parcels had the same flaw, and are now vouched for by a seated process of the source. Before it raises a floor, a group could ask one in the same way whether its counter has reached that number |

Each of the four changes a message between groups or a rule of the protocol, so it needs a feature level, a model and a scenario. They stay in the known issues.
