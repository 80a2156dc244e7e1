# A process that said `refused` was seated once the voter died

**How it showed.** Three kinds of process reported `refused` beside a live voter, and then succeeded it with no operator: one in the voter's own directory, one on an empty disk, and a copy where `superseded_storage = "rebuild"` is set.
No copied data was used, and nothing was lost. But an operator who had read that word would leave running a process that could take the slot.

**Cause.** One word stood for two rulings: that this storage is unfit, and that the slot is taken just now.

**An attempt that failed** made the word true, by storing the refusal of an empty or rebuildable disk so that only an operator could lift it. That turned an outage which ends by itself into a latch.
In `TestAGroupRestartsBesideAVoterWhoseDiskHangs` an empty replacement is turned away while the hung voter still answers, and is then needed for the roll call. Such a process holds no data that could do harm, so the latch bought no safety.
In the voter's own directory it could not have worked at all, since the voter's own restart would find the refusal, and promise 4 requires that one to rejoin.

**Fix.** The leader's ruling names the current seal, and the claimant judges its own directory by it. It says `refused` only if that is superseded or foreign. Otherwise it says `waiting`, with the grounds, the command that would seat it, and that it may succeed the voter.
Who is seated has not changed. The simulator's check `refused-counts` now fails any run in which a process says `refused` and later joins or promises without an order. An order that names one process also frees any other in its directory.

That check found a twin: a process in the voter's directory was called superseded if the voter wrote a new seal while its claim was on the way. It judges that ruling by its directory too.

A ruling that is held up while the voter writes two more seals could still mislead a process in its directory, until the next one. That is by reading; no run has shown it.

**Cost.** A ruling has one more optional field. Under a leader of an older build, which does not send it, those processes still say `refused`. A script that waits for `refused` before it replaces a live voter must wait for `grounds` instead.
`MusterCopyRefused` no longer fires for them, so `MusterSecondProcessWaits` does, and `muster status` lists them.

**Tests.** `TestAProcessThatMaySucceedItsVoterSaysThatItWaits` and `TestALateClaimFromTheVotersDirectoryIsNotCalledRefused`, each of which fails under a mutant that takes its rule out.
