# Three finds of the last search

They came too late for a change to the voter to be tested, so no fix was tried then.

| found by | how it showed | cause | test |
|---|---|---|---|
| an independent tester of the fixes (a model) | The leader and one follower had slow clocks, and two voters were down. `EXAT` gave a TTL an hour too long | A dead voter's last reading counts as no later than the leader's own clock, so it raises no doubt | [fixed since](a-slow-clock-among-three-lengthened-an-expiry.md) |
| seed 730005721 of `TestRandomWithWitnesses` | Copies of an absent slot said `waiting` for ever | The leader refuses a barred disk though it has the slot's seal again. `acceptRefusal` takes any refusal of a disk with that seal for an outdated one | Fixed since: a refusal is outdated only if the disk's seals have changed since the claim. `TestACopyWhoseRefusalARecoverGaveUpSaysThatItIsRefused` |
| seed 730007547 of `TestRandom`, with a data group | A handover was refused for certain, and took effect after a lossy `recover` | A later leader had overwritten its entry, but the chosen disk was from before that. A founding applies its whole log, since it cannot tell which entries had committed | [fixed since](a-lossy-recover-applied-a-refused-write.md) |
