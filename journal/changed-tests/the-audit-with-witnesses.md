# The audit with witnesses

Its fleets now have a pair of witnesses. In the automatic, manual and resizing fleets these suffer faults of their own throughout, and on machines they share their machines'.

| it asserted | it asserts | why that is as strict |
|---|---|---|
| four of five restarted voters latch | two latch, and a third must then restart the group. With manual roll calls three latch | three current disks are now promised to suffice, and the record is judged across it |
| five killed and two wiped latch | they need no operator. Three wiped must latch, beyond the limits | the same |
| a restart waits while the other group is paused | it must not. It must wait while a witness is paused | the dependence has moved. Only the word in its status is no longer required |
| no write is acknowledged while the other group is paused | no request is answered, and nobody is ready, while both witnesses are | it covers reads too |
| backups from a moment ago latch | they latch, or the last write is there with no `recover`, and then no loss is excused | a record's tail may give the writes back |
| a restore of every data disk is excused | both groups must latch. Only a restore of the witnesses too is excused | stricter |
| a `recover` beside three live voters is excused from 13 rules | the three must answer nothing afterwards. Only the loss that its plan listed is excused | stricter |
| if both groups of a move go back, the source's old copies are served | both must latch, the target stays the owner, and the sessions that its plan lost are gone | old copies are no longer salvaged, by design. The owner is now checked too |

## Second reader
A model that wrote none of this compared it with the diffs since `0224fafd`. **As strict, with two corrections.** When both groups of a move went back, any error passed for "the session is gone". It must now be a null reply.
And after a `recover` beside live voters, the rules about that group's data are all excused, as after any lossy one, and not only the listed loss. Two rules are no longer excused.

One change is not in the table. The rule that new features wait for an upgrade used to be due in every run, and now only with `-old`, which `.ci/deep` gives.
