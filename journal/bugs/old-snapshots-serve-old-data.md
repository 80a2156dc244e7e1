# Old snapshots of the hosts served their old data

**Found by** independent testers (models), in two forms. All of a group's hosts went back, binary included, to `939c3e24`, which asks no witness. Or they went back to [when they held the witnesses](snapshots-from-before-a-parting-hold-the-witnesses.md).

**Cause.** Both are one kind: the restored hosts are a whole and consistent fleet, and no voter can tell. But the clients have not gone back.

| option | result |
|---|---|
| tell the operator to delete the snapshots | what we had. It is only a note |
| have the later witnesses tell the restored hosts | that message can be late, or cut off. One run served old data for 5 s |
| a new authority | works, but every client needs a new `ca.pem`, and a password is enough |
| new credentials, with the old ones listed in a file of their own | not enough. A restored host fetches the latest bundle from the witnesses' hosts, and then admits the new credentials while its old witnesses still give receipts |
| a data voter that ignores receipts from the groups' hosts | does nothing for the snapshots of earlier releases, and a follower could still relay a read to a leader that lacks the bundle |
| **new credentials, which a restored host cannot learn** | chosen |

**Fix.** One rule, where any change of the fleet's files is signed: if it gives the fleet witnesses, or takes their majority off the groups' hosts, every credential so far is listed in `users.json` as retired. `status` fails while one of those reaches a key, and names the next command.
Earlier releases refuse a `users.json` with a field that they do not know, so their restored hosts take no later bundle. A restored host of this release refuses a bundle that has a later credential, until it is given a new join file.

The commands do not rotate anything themselves. Ending a credential shuts its clients out, and a named user's new secret must be handed to someone.

**Cost.** One rotation for each user. A parting needs upgraded voters, and closes the way back. A host that is down from before the parting until after the first rotation must join again.
Restored hosts of an earlier release no longer learn of the parting from a bundle, so until a client's credential is rotated, they may serve it for longer than before.

**What remains.** A client whose credential is old, or a fleet that needed none: see [the limit](../../docs/limits.md#witnesses-that-go-back-too). For such a fleet nothing is listed. Nothing is either for one that an earlier release migrated or parted, since its files do not say which credentials it had then.

**Tests.** `TestHostsThatGoBackToAReleaseWithoutWitnessesAdmitNoClient` and `TestHostsThatGoBackToWhenTheyHeldTheWitnessesAdmitNoClient`, on real releases, with the default password, a named user's, and a certificate. `TestAFleetWithoutWitnessesIsMigrated` takes the steps on Kubernetes.

## What a second model found

**A host with the later files could join the restored ones, and serve their data to a new credential.** With the later witnesses down, one of five restored hosts was given a new join file, against the advice to stop them all first.
Its voter relayed `READONLY` reads to the restored leader, in 2 runs of 2. Once that was mended, it became the leader after ten seconds, and got receipts from the restored witness, whose addresses its neighbours told it.
Now a follower names a credential from after the retirement, which the leader must know too. And a voter drops its links to a witness that has a majority on the groups' hosts, if its files say that the witnesses have left.
Both rules apply only once credentials have been retired, so no voter of `edbca18c` meets them. Test: `TestAHostThatJoinsRestoredOnesServesNothingOfTheirs`.

**Rotation alone did not protect a fleet that an earlier release had parted,** though the changelog advised it: that is the fourth option above. `muster user retire` now makes the list. Doing so in every `upgrade --finish` would cost a rotation to fleets that never shared.
Test: `TestHostsThatGoBackPastAPartingByTheLastReleaseAdmitNoClient`.

**One `apply` that parted the witnesses and changed the password locked every healthy host out,** since each took itself for restored. Such a change now retires its own new credentials too. Test: `TestAnEditThatPartsTheWitnessesAndChangesThePasswordLocksNoHostOut`.

Without the list, the test of `939c3e24` fails because nothing asks for a rotation, and the old password then reads old data. That release also refuses a later bundle for the `witness_hosts` in its `fleet.toml`.

**The limit's proof holds.** A power cut can be of any length, so clocks do not tell the runs apart. An operator's key is not rotated, and `status` did read the restored hosts, so the limit now names those commands.
The proof does not cover a client with a later credential, which is why the two finds above are bugs. These rules are outside the simulator, which has no files or logins, so they have mutants and no model.

## What a third model found

**A restored host that caught up in two steps served its old data to the new password.** It may take a bundle from between the parting and the rotation, and then any later one. A witness was judged only when it announced its members, so the open links stayed.
Now it is judged at every reply, and every answer waits for one. The judgement is made anew, from a fresh `fleet.toml`, before a new list of users admits anyone. Dropping links when the files change was the other option, but a login rereads the users at once, and would race with it.
Test: `TestARestoredHostThatCatchesUpByStepsServesNoNewCredential`.

**The same rule cut healthy groups off during a parting,** since the files change before the witnesses move. It now applies only once there is a later credential, which is all that it protects. Test: `TestAPartingThatIsHeldUpStopsNoGroup`.
If a credential is made while a parting is held up, the groups still do without that witness until it has moved: to a voter, that is just how a restore looks.
