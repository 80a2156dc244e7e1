# A thief that has been given a seat can crash the group's other voters

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** A process that held a slot sent a heartbeat whose commit index was beyond the receiver's log, and Raft panicked. So did four other kinds of message, and so does a committed entry whose writes do not parse.

**Cause.** Raft believes its peers, and the store believes its log. A thief with one slot's certificate gets a seat if the incumbent dies or is silent for three seconds.

**Fixed: Raft's messages.** A member checks each one against its own log before Raft sees it (`voter/plausible.go`). It drops one that no Raft node could have sent, and logs the first.
The simulator fails any run in which an honest message is dropped. That caught a first version, which also judged acknowledgements that reach a former leader.
A fuzzer alters Raft's messages. In 3,000 seeds it found one panic, in three of them. By reading, that was the thief's own, from the followers' echo of its heartbeat, and the fuzzer no longer sends that.

**Cost.** A follower takes what Raft has ready before it steps a heartbeat that advances the commit index. That was not timed.

**Fixed: the contents of entries and snapshots.** An earlier attempt gave up, because well-formed writes with random fields hung a store. But a follower need not repeat the front end's checks, only those on which applying relies, and none of those needs the store.

- A member drops an append unless each entry passes `replica.CheckEntries`, so a bad one is never stored or acknowledged. An entry of a later build is dropped too, and the log says to upgrade.
- A log on disk gets the same check, since 6876a3c stores anything. One that fails is unreadable, as it is with a bad snapshot.
- Raft is told what a change did to the roster, and not what its entry says. A learner with no roster takes no entries.
- Log time stops at 2^62 ns, so that no deadline overflows, and a `Guard` skips nothing beyond its entry.
- A snapshot's deeds and group are checked. The new fuzzer found that a reservation with a deadline, in a snapshot or a parcel, crashed the next move. It is now refused.

The danger is a check that refuses an honest entry. So the front end's tests and fuzzer put everything that it proposes through the check, and the simulator fails if an honest append is dropped.

**Cost.** A follower decodes each write twice. The check took 90 ns for each update of 1 KiB (`BenchmarkCheckEntry`, one run on a busy machine). It also checks a parcel's pieces again.

**What is left** is what [well-formed entries](a-seated-thief-is-believed.md) can do. That no input can panic is shown by fuzzing and reading, and is not proved. One thief was [run as a real process](../runs/security-table.md#the-cells-that-were-left).

**Tests.** `TestASeatedThiefCannotTripRaftsAssertions`, `TestAMalformedEntryIsRefusedAndTheGroupGoesOn`, `TestALearnerThatAwaitsItsSnapshotTakesNoEntries`, `TestALogWithAMalformedEntryIsAnErrorAndNoPanic`,
`TestRaftIsToldWhatAChangeDidAndNotWhatItsEntrySays` and `TestAReservationThatExpiresIsRefused`. The fuzzers are `FuzzASeatedThiefsRaftMessages`, `FuzzASeatedThiefsRostersAndChanges`
(1,500 seeds, of which 16 ended early in a panic of the simulator's referee) and `FuzzALyingLeadersEntriesAndSnapshots`.

**A second reader** compared each check of Raft's messages with the places where Raft sends a message, and found no honest one that is dropped. 6876a3c uses the same version of Raft. That was by reading only.

**Another reader** looked for an honest entry that the check refuses, and found none. `FuzzNoCommandIsLoggedThatFollowersWouldRefuse` sends every write with arguments at and beyond its limits.
It ran for 1,836 seeds of 500 commands, and for 1,636 against the front end of 6876a3c, and it fails if the check allows one label too few.
Real voters of 6876a3c took 6,000 such commands and a move, at first alone and then beside new followers, and this build then started on their disks.
Records of 20 MiB, and random writes during a restore, caused no panic. One of 700 runs of the latter left a snapshot that could not be loaded, which is among the things that well-formed entries can do.
