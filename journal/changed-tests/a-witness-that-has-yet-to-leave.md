# A witness that has yet to leave

`TestAWitnessOnTheHostsThatItHasLeftIsNotBelieved` required that a witness on the groups' hosts be refused as soon as the files said that it had left. [That stalled healthy groups](../bugs/old-snapshots-serve-old-data.md#what-a-third-model-found).
It now requires that the witness be believed then, and refused once a later credential exists. Each half has a mutant.

`rotateAsStatusSays`, in `test/upgrades`, had come to retry `rotate password begin` after any error. It now fails unless the error says that a voter lacks the last change.

No second reader has seen these two changes.
