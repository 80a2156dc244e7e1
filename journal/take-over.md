# Take-over has no index
<!-- topic: sessions and commands -->

When an instance of a network function fails, another lists its sessions by their owner, and hands each over to itself.

An index by owner would be paid for by every create and handover on five voters, for a listing that is needed once in
a failure. A scan of 22,500 sessions is 22 pages of at most 1,024. Nothing fences the failed owner's *creates*, since a
fence belongs to a session; the documents say to list again.
