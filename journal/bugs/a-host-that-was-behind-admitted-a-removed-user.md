# A host that was behind admitted a removed user

**Found by** a model that read the documents, for a host that was down, and by an independent tester (a model), for a full disk.

**How it showed.** A host that had missed `user remove` admitted the user until it fetched the bundle. If root had filled its ext4 disk, it could never store that, and saved the user's writes for as long as it ran.

**Cause.** A voter believed its own `users.json`, however old. The room that `bundle.reserve` keeps goes back to root's share when that is overdrawn, and keeps no inode.

**Fix.** A voter on a host asks the other voters of its group for the heads of their bundles (`server/latestusers.go`). Release 7 answers that already.

- It admits no user until three slots, with its own, have answered over verified TLS. That doubt begins at its start, and whenever it has no leader and another voter does not answer.
- A newer signed bundle takes effect from memory, but only to remove credentials and change limits. A host that is behind must [gain no credential](../../docs/operate/witnesses.md#old-snapshots).
- Every 5 to 10 s it asks one other voter whether it has the same bundle, and all of them if not.

| option | why not |
|---|---|
| files that are overwritten in place | they fail on a disk that is read-only or copies on write, and do nothing for a host that was down |
| a voter that knows itself behind refuses everyone | a leader with a full system disk would shut out every new client |
| a lease that any failed round ends | a flood of two HTTP ports would stop logins at a serving group |
| the bundle's serial in the peers' messages | it needs a new feature level, and an unsigned number lets one stolen voter stop logins |
| refusing `monitor` users in every doubt, and not only the first | a group that lost its majority would lose its metrics too |

**Cost.** Four TLS handshakes at a start, and one plain request every 5 to 10 s. A voter that has no majority no longer tells a client where other groups are, and if it has just started, gives a `monitor` user no metrics. Voters need each other's HTTP ports. Seats and votes are untouched.

**A second tester** (a model) found two faults in that. A round that had had its majority ended a later doubt when its last dial timed out, so a voter that was cut off admitted the user for some seconds. A round now ends only the doubt in which it began.
And with the HTTP ports closed between hosts, every login was refused while `status` passed. Such a voter now logs a warning, and the check `logins` fails.

**What is left.** A running voter that was not offered a removal takes about ten seconds to learn of it. One that reached no majority of a group is not certain to hold there. Hosts that have all lost their bundles have nothing to compare, and admit the users that they have: the first version shut every client out, as `TestTheFleetRestartsAfterAPowerCutWithNoOperatorAndEvenWithNoBundle` showed. Pods get their users from the kubelet, and are not checked.

**Tests.** `TestAHostThatWasDownNeverAdmitsARemovedUser`, in which the host cannot store the change either, `TestARoundEndsNoLaterDoubtOfTheUsers`, and a case of `TestChecks`.
