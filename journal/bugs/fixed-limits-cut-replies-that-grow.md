# Fixed limits cut replies that grow with the data

**Found by** an independent tester (a model), on real processes. A second model, which reviewed the design, listed the other places.

**How it showed.** With 60,000 inherited aliases in one group, every repair of aliases ended with "does not answer like a voter of this version", and the group went on refusing them.
A group that a resize had filled in 700 orders, in a fleet with 48 eras, could be neither recovered nor salvaged, with the same words. A third tester made `muster verify` take gigabytes with a manifest of 6 MB of empty parts.

**Cause.** The commands read every reply through an `io.LimitReader` of 4 MiB, which ends as if the reply had. The list of heirs grows with the sessions. A log's arrivals have a lineage for each order of a resize.
Those also went in an HTTP header, of at most 10 MB, and in a salvage's manifest, of at most 64 MiB. A witness's reply that was too long passed for a silent witness.

**Fix.** Package `bounded` fails by name at a limit, and a lint forbids `io.LimitReader`.

| what grows | now |
|---|---|
| a group's heirs | streamed from one instant's list. The command repairs each as it arrives, and keeps none |
| arrivals | bounded by what a store can have: a whole lineage for each hash slot. They follow the header in the body, and a long manifest is not indented |
| a witness's records | 128 MiB, and beyond that the census fails, and does not call the witness silent |
| a manifest's parts, and arrivals | counted before they are decoded |

**Options.** Pages of heirs by hash slot would each have walked all the heirs on the voter's loop, and lost the single instant, and one hash slot can outgrow a page.
A table of distinct spans would make arrivals about twenty times smaller. But it needs a new format in three places, does not help with voters of the last release, and still passes 4 MiB after a few resizes.

**Cost.** After a grow in 8,192 orders from a group with 48 eras, a plan reads about 55 MB. A thief with a voter's key can make a plan read 460 MB.
A voter of the last release still sends its arrivals in the header, so to salvage more than 10 MB of them it must be upgraded, or its disk read with `--data`.

**Tests.** `TestTheLogOfAGroupThatAGrowHasFilledIsRead`, `TestAReplyThatIsTooLongIsCalledSo`, `TestHeirsBeyondTheLongestReplyAreAllVisited`, `TestASalvageKeepsTheArrivalsOfALargeResize`, `TestAManifestWithMorePartsThanAFleetHasIsRefused` and `TestNoInputIsCutInSilence`.
