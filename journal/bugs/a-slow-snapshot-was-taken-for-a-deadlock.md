# The time to store a snapshot was taken for a deadlock

**Found by** the simulator: `TestTheThirdVoterMayBeSlowToStoreItsSnapshot` failed on two or three of 25 fresh seeds.

**How it showed.** Two voters were dead, and a third took 40 s to store a snapshot, so the leader stepped down. When the write ended, a roll call sometimes beat the election, and the slow voter had to write a snapshot again. Nothing was lost.

**Cause.** A roll call may stop live voters once all of them have long been without a leader. The third counted the time in which it could not have voted.

**Fix.** In its answer to a survey, a voter counts from the end of its last such write. A real deadlock that begins during one is broken that much later.

**Test.** `TestTheTimeToStoreASnapshotIsNotTakenForADeadlock`.
