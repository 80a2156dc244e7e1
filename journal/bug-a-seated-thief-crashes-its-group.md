# A thief that has been given a seat can crash the group's other voters

**How it shows.** A process that holds a slot sends a heartbeat whose commit index is beyond the receiver's log, and Raft panics. By reading, so does a committed entry whose writes do not parse, at every replay.

**Cause.** Raft believes its peers. A thief with one slot's certificate gets a seat if the incumbent dies or is silent for three seconds.

**Why it is open.** Messages are [checked where they are parsed](bug-a-stored-ballot-crashes-every-coordinator.md), but these faults depend on the receiver's log, and Raft has many such assertions.
Turning the panics into restarts would not help: a seated voter can lead, and a leader can overwrite or delete every session with well-formed entries. Only a protocol that tolerates lying voters would stop that.

**Test.** `TestOpenBugASeatedThiefCrashesAVoter`.
