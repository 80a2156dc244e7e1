# A witness that has yet to leave

`TestAWitnessOnTheHostsThatItHasLeftIsNotBelieved` required that a witness on the groups' hosts be refused as soon as the files said that it had left. [That stalled healthy groups](../bugs/old-snapshots-serve-old-data.md#what-a-third-model-found).
It now requires that the witness be believed then, and refused once a later credential exists. Each half has a mutant.

`rotateAsStatusSays`, in `test/upgrades`, had come to retry `rotate password begin` after any error. It now fails unless the error says that a voter lacks the last change.

## A second reading

Another model read both, and ran nothing.

| change | verdict |
|---|---|
| the witness | **The old test was wrong.** The files change before the witnesses move, so it required an outage. And until a later credential exists, the restored hosts admit every client themselves, so the refusal protected nobody. **The new one is as strict** for every client that can be protected: it keeps both old assertions, after a user has been added, and adds one. A rotated password is covered only in `test/upgrades` |
| `rotateAsStatusSays` | Stricter than what it replaces. A `begin` is retried after one error only, which `upkeep/rotate.go` alone gives. A `finish` is still retried after any error, as before, but must succeed, and `status` must then pass |

A credential that is made while a parting is held up still stops the groups. A voter cannot tell that from a restore, but the command that makes it could refuse. [It now does](../bugs/a-new-credential-stopped-groups-whose-witnesses-were-leaving.md).
