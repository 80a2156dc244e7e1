# A thief that has been given a seat can crash the group's other voters

**How it showed.** A process that held a slot sent a heartbeat whose commit index was beyond the receiver's log, and Raft panicked. So did four other kinds of message, and so does a committed entry whose writes do not parse.

**Cause.** Raft believes its peers, and the store believes its log. A thief with one slot's certificate gets a seat if the incumbent dies or is silent for three seconds.

**Fixed: Raft's messages.** A member checks each one against its own log before Raft sees it (`voter/plausible.go`). It drops one that no Raft node could have sent, and logs the first.
The simulator fails any run in which an honest message is dropped. That caught a first version, which also judged acknowledgements that reach a former leader.
A fuzzer alters Raft's messages. In 3,000 seeds it found one panic, in three of them. By reading, that was the thief's own, from the followers' echo of its heartbeat, and the fuzzer no longer sends that.

**Cost.** A follower takes what Raft has ready before it steps a heartbeat that advances the commit index. That was not timed.

**Still open: the contents of entries and snapshots.** Checking that an entry's writes parse would not be enough. We applied well-formed writes with random fields to a store, and the third run did not return within three seconds.
Every check that the front end makes of a command would have to be made again by each follower, for every write. An unknown kind of write must also go on stopping a voter, since it may come from a newer build.
Catching the panic would leave a store half changed. And none of this would save the data: a seated voter can lead, and a leader can delete every session with valid entries. Only a protocol that tolerates lying voters would stop that.

**Tests.** `TestASeatedThiefCannotTripRaftsAssertions`, all five cases of which fail without the check, and `FuzzASeatedThiefsRaftMessages`. `TestOpenBugASeatedThiefCrashesAVoter` shows what is left.

**A second reader** compared each check with the places where Raft sends a message, and found no honest one that is dropped. 6876a3c uses the same version of Raft. That was by reading only.
