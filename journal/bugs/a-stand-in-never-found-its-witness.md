# A stand-in never found its witness

**Found by** an independent tester (a model). Release 7 has it too.

**How it showed.** Heirs held both of a witness's slots in the first zone, and their homes were back. After `site lose` of the second zone, a group's stand-ins never became ready, and the command timed out.

**Cause.** A new data voter dialled only the witness's homes, and tried other addresses only while it had no link at all. A refused home keeps a link, and knows no member. The witness's leader dials only the groups' homes, so neither found the other.

**Fix.** While a data voter has no link to the leader, it dials every place that `fleet.toml` gives the witness's slots, and asks its own group for more.

**Cost.** A few more dials during a witness's election, and at most two requests a second to another voter of the group.

**Test.** `TestALinkToARefusedHomeDoesNotEndTheSearchForAWitness`.
