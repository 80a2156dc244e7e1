# Answers before an upgrade is finished

- `TestANewConsumerIsToldOfNoLossIfTheLogHadEverySubscription` runs at level 7, with the same cases and checks. At level 6 it required a founder to trust a count, which [can leave a lost consumer untold](../bugs/every-later-consumer-is-told-of-a-loss.md#a-count-is-no-proof).
- The lookup in `TestAReadOfOneHashSlotWaitsOnlyForItsOwnOrphans` says `ONLY`. Without it, a lookup [now searches every group](../bugs/a-lookup-misses-a-plain-tag.md#before-the-upgrade-is-finished), and so is no read of one hash slot.
- Two tests of lookups in `frontend` no longer raise the level to 7. Their checks are unchanged.

A second reader (a model) found these changes sound.
