# Retired voters that `up` kept running held up a grow (open)

**Found by** the outside check's `machines`, with seed 88214, at `69dd8d2b`. A model read its logs.

**How it showed.** A shrink from three groups to two ended well, and said that voters of the retired group were still running. On two hosts `muster up` kept one each, since "its group still holds hash slots or a parcel".
A later grow gave those slots other addresses, and waited for the old processes to stop until the scenario gave up. Its lock also kept a `host remove` out. A `rotate certificates` then failed on a voter of the group that had never formed. No call got a wrong answer.

**Cause,** by reading. `up` keeps a voter that `fleet.toml` leaves out while that voter says that its group holds data. Those two seem to have missed the end of the shrink, and could not learn of it once the other three had stopped. The scenario's operator does not stop them by hand, as both commands advise.

**No fix was built,** and no control was run. The rule is there so that an old file cannot stop a group that has sessions, so a fix needs the witnesses' word that the group has retired.

**Test.** None shows it. `TestOpenBugAHostThatMissesAShrinkAndAGrowResumesItsOldHeir` shows the like for an heir.
