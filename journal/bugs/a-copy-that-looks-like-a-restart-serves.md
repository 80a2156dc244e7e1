# A copy that looks exactly like a restart is seated

**Found by** the outside review of `6876a3c`.

It has two forms. The first is [a limit](../../docs/limits.md#a-copy-of-a-silent-voter). The second is open without witnesses.

**How it shows.** In the simulator, a copy of a paused voter becomes ready. And three copies at their originals' addresses become ready beside those.

**Cause.** A restart on one's own disk and a start on a copy of it look the same, and only an original that answers can tell them apart.

**Why it is open.** No fix was built, for the reasons below.

**A copy of one silent voter** is given the slot after half a second, and reports ready. Promise 3 says that a copy never does. Only one of the two ever counts, the original is refused when it wakes, and nothing is lost.

No fix is possible. In a second run the voter's machine has lost its power, and the voter restarts on its own volume on another machine. The group sees the same disk and the same silence, and promise 4 requires it to seat that process.
Two ways to narrow it were weighed. A longer wait only moves the limit, since a pause can be of any length, and leaves the group a voter short for as long after every real failure.
Waiting for proof of death would need an operator after the loss of any one machine. What could be closed has been: a copy that [has once been refused](refused-copies-restart-the-group.md) is [not seated later on the data that it copied](a-refused-copy-is-seated-later.md).

A second reader checked that argument, and found no gap. The original can be paused at the instant at which the other run loses its power, so even a seal that was rewritten all the time would be the same in both. Only the original can tell the runs apart, and it is silent.

**Three copies that have their originals' IP addresses in a separate network** restart the group, if the other two slots and the holders of its marks are on their side. Both sides then save writes until they meet and latch.
No fix is possible, since each side has a run that it cannot tell from this one:

- For the copies, the other two and the holders, it is three machines that lose their power and boot again, which promise 4 must serve. The disks are the same, and a probe finds a new process at each address.
  A machine's identity does not help: a copy of a virtual machine has it too, and the kernel's boot ID is new in both runs.
- For the originals, it is a crash of the other two voters, in the seconds before their marks are overdue. They must save writes then.

A lease that the roll call waited out would keep the two sides from overlapping, by trusting clocks. But the writes that the originals saved under it would be lost all the same, and no survivor would know of them.
Only a write that waited for another group would prevent that, and then three of five voters would no longer be enough to save one.
`roll_call = "manual"` prevents it, by giving up promise 4 for a majority.

**Cost.** Nothing was changed for these two forms. The fixes for refused copies give their own costs.

**Tests.** `TestACopyOfASilentVoterBecomesReady` and `TestOpenBugThreeCopiesAtDuplicatedAddressesServeBesideTheirOriginals`.
