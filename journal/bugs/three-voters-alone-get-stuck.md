# An era of just three voters gets stuck in two ways

**Found by** seeds 511407 and 512983 of `TestRandomWithWitnesses`, in a search of 6,500. Neither lost a write. Both come from roll calls of three slots, after which no voter can be spared.

**A slow disk.** One of the three took 2.5 s for each sync, and 38 s to store the founding. Its vote came after the 52 s that count as a deadlock, so a roll call stopped the three, forty times over.
Now a coordinator doubles that time whenever it has broken a deadlock, until there is a leader. `TestThreeSlotsElectALeaderThoughOneDiskIsVerySlow` fails without that.
A slow disk alone did not show it, even with more data or smaller segments: the first election was just in time. The test therefore spoils the first two.

**A voter that cannot be dialled.** A claimant believes a refusal from another era once three slots have answered from it. One of the three was behind a mapped port, and its name led elsewhere. So an old disk waited for ever, and stranded the clients of its name.
Now followers too greet every known address, every 10 s while a slot is absent, which gives the claimant a link. Believing two slots was rejected, since what is left of a trial could then condemn a disk.
`TestAnOldDiskIsRefusedThoughOneOfThreeVotersCannotBeDialled` fails without that.

**Cost.** A real deadlock that recurs is broken later each time. A follower sends a few more greetings while a zone is dark.
