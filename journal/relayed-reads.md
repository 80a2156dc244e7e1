# Followers relay the reads that cannot follow a redirect

**The problem.** [Some clients need followers in the map](bugs/a-large-fleets-map-lacks-followers.md), and [some then insist on reading from them](bugs/clients-that-prefer-replicas-cannot-read.md). Reads must stay linearizable.

Only the last option was built. The others were judged by reading the libraries, or from what we know of them.

| option | |
|---|---|
| list no followers | phpredis, when it prefers replicas, never reads from a master |
| refuse `READONLY` | ioredis ignores that, and libraries that send it on every connection would fail |
| list the leader as its own replica too | ioredis gives up after 16 redirects, so 3% of its reads would still fail |
| followers read their own stores, after asking the leader how far to wait | the only option that unloads a leader. But a follower would also have to know what witnesses have covered, and when sessions expire, which are new rules in the protocol |
| **followers relay** | the leader answers as it does any client, so the protocol is untouched |

**How.** A follower keeps one connection to its leader for each user and version of the protocol. Peer links were not used, since megabytes of replies would delay Raft's messages.
The group's key alone must not read sessions, so the follower signs that connection with its boot key. Relayed reads are weighed and charged at the follower like any others.

**Order.** A read must not overtake a refused write that its client is about to resend. So nothing is relayed for a connection that has had a refusal, and the first read that would have been ends that connection.

**Result.** Eight libraries that preferred replicas made 64 to 68 rounds each in 8 s, with no error. Such a read costs one more hop. Its speed was not measured.
