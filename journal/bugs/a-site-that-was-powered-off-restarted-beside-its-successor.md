# A site that was powered off restarted beside its successor

**Found by** an independent tester of suspected losses (a model), at `85a9e87a`.

**How it showed.** One site dropped its record at the other's witness, and lost power. The other was recovered with `--dead w1`. The first got power back while still cut off, restarted unaided, and both confirmed writes.

**Cause.** A whole set of one record excused the other witness's silence. But a recover can found an era on the record that was dropped there.

**Fix.** A founder needs an answer from every witness that the group's settings name, unless an operator has named that one as dead. `spec/rivals.pml` then showed that this was not enough: until the recovered era's first note, its record is in no set, and a restart that read it went on regardless. So a founder also takes any record that a later era than its set's has taken.

**Cost.** A group that loses its majority while one of its witnesses is down waits for that witness, even if it had dropped the record there.

**What else was tried.** The scenario's first version seemed to lose a write after the recover. That write had been refused as `TOOLATE`, within the recover's horizon, and the script took any reply for success.

**What failed.** A grow names a witness in the settings before it forms it. An independent tester of the fixes (a model) restarted a group in between. It waited for that witness, and `resize` refused to go on until it served. `resize` now forms such witnesses before its checks: `TestAFirstGrowResumesAfterItsGroupHasRestarted`.
The wait remains: `TestARestartWaitsForAConfiguredWitnessThatWasNeverFormed`. A voter cannot tell a witness that was never formed from one that is cut off, on which a recover may have founded an era. The cure is for `fleet.toml` to give a witness groups only once it is formed. That takes a new setting and a second publication, which an operator's pod cannot make. It [has since been built](a-grow-gave-groups-to-witnesses-that-were-not-formed.md).

**Test.** `TestASiteThatWasPoweredOffForARecoverDoesNotRestartAlone`, `TestARestartFencesARecoverThatHasYetToSendANote`.
