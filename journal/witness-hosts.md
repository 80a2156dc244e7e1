# Moving the witnesses' voters between hosts
<!-- topic: hosts and their files -->

## The problem
`host remove` refused a host with a witness's voter. `rebalance` took a witness's own host for an empty one, and so would have filled it with data voters.

## The choices
**The same planner runs twice,** once for the witnesses and once for the data groups. One count of both would trade a witness's voter, which is busy with 40 groups' notes, for a data voter, which is not.

**A pair is parted greedily.** A move is made if it lowers, in this order: leaders in one zone, hosts in common, and the sum over the zones of the product of the two witnesses' voters there.
The last is 9 when both have their single voter in the same zone, and 8 otherwise, so one formula does for any number of zones. No other move may raise those. From 6 to 15 hosts, after growing or shrinking, that reaches the least sharing that the hosts allow.
On five hosts nothing can move, so `status` only advises, and only when a move would help.

**`fleet.toml` lists `witness_hosts`.** Deriving them from where voters run needs no setting. But a new host has no voters, and one move by hand would turn every witness's host into an ordinary one.

**Two zones fail the check of placement.** They used to pass because they can do no better, and a power cut in the larger zone then lost acknowledged writes in two runs of three. A single zone gets no verdict: failing it would block `status --wait` in every fleet that never meant to survive a zone.
