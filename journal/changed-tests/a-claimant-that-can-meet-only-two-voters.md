# A claimant that can meet only two voters may go on waiting

**The check.** Once the faults end, the simulator demands that every process beside a leader be seated or kept out.

**The change.** With witnesses, a claimant may stay `waiting` if the era has exactly three voters, and neither it nor one of them can dial the other. Runs without witnesses are judged as before.

**Why.** In seed 759 of `TestRandomWithWitnesses`, a claimant and a voter had one name and one IP address, in separate networks, and the name led to a third process.
No link between them is possible. A disk of another era is condemned only on the word of three slots, so the claimant must wait. It is not ready, and no client is sent to it.

**A second reader** accepts it. It is an excuse, but only for an era of three voters, which could not exist before, and it turns off no check of safety.
