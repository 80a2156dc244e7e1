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
Test: `TestHostsThatGoBackPastAPartingByRelease6AdmitNoClient`.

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

## One invariant

Two more cases came from reading, and tests on folders reproduced both. A voter ruled out only the hosts that had data voters *now*, so three emptied hosts passed. And a second `user retire` left no later credential, which turned every rule off.
Each patch had asked the present `fleet.toml` about the past. So the rule was written down, and every command checked against it:

**A credential is either retired, or every `users.json` that has had it was guarded.** A guarded file has retired credentials, so no earlier release reads it. If the witnesses are apart it also names their hosts, and a voter that has it believes no witness with a majority elsewhere.
Every answer waits for a receipt, and a relayed read needs a leader with the credential. So whoever serves a later credential has a witness on hosts that must never be restored.

| change | why the invariant holds | test, seen to fail before |
|---|---|---|
| `user add`, any `rotate ... begin` | the credential is drawn at random, and it and the guard are in one file | |
| an edited password | **did not hold:** it may have been dropped before the parting, which no file remembers. It is now retired | `TestAPasswordThatIsGivenBackIsNotTakenForANewOne` |
| `rotate ... finish` or `cancel`, `user remove` | they make no credential. The hosts stay in the file, so the next one is guarded | |
| `migrate`, a parting, `witness_hosts` set afterwards | the guard grows, so all that a parent had is retired | `TestTheWitnessesHostsAreUnlistedOnlyWithConsent` |
| `user retire` | it only begins the guard | `TestRetiringAgainExposesNoCredential` |
| data voters move | the guard names the hosts to believe, and not those to doubt | `TestAWitnessOnEmptiedHostsIsNotBelieved` |
| a merge | **did not hold:** a user that was added beside another operator's `user retire` passed for later. It is now retired | `TestAMergeRetiresWhatWasMadeWithoutTheList` |
| `user set` | **did not hold:** a monitor was not retired, though it may once have reached keys. Now it is, and must rotate if it is promoted | `TestAPromotedMonitorMustBeRotated` |
| `witness_hosts` is dropped | **did not hold.** It is refused, unless sharing is accepted or `status` fails for it | `TestTheWitnessesHostsAreUnlistedOnlyWithConsent` |
| an emptied host is added `--for-witnesses` | **did not hold.** It must first be removed, which revokes its snapshots' certificates | `TestAnEmptiedHostIsKeptForTheWitnessesOnlyWithANewKey` |

| option | result |
|---|---|
| list the hosts that were left | `user retire` cannot know them, after an earlier release's parting |
| read the hosts to believe from `fleet.toml` | a voter keeps its last layout if the files do not suit it, and two files can be out of step |
| number the retirements | a second one would still ask for a rotation that protects nothing |
| **the hosts in `users.json`** | chosen. The voter no longer rereads its layout for this, or judges again when that changes |

**Cost.** Setting `witness_hosts` on a fleet whose witnesses were always apart asks for one rotation. A guarded fleet does without a witness that has three voters on unlisted hosts, as does a voter whose files are too old to list them.

**What remains** is the limit: a witness's own hosts are restored, or the fleet shares again.

## A password that is given back

| option | result |
|---|---|
| remember every dropped password | earlier releases remembered none, and refuse a file that does |
| refuse the edit in `apply` | voters that share a folder read the file with no command, and a leaked password could not be ended by an edit |
| **in a guarded fleet, only a password that `rotate password begin` has drawn is new** | chosen. Any other is retired wherever it enters: a draft, a merge, `status` and a running voter |

**Cost.** A guarded fleet cannot keep a password of the operator's choice: it works, but `status` fails until it is rotated.
