# `status` hid a fork of two zones

**Found by** the first run on real processes of opposite `site lose` commands, one in each zone of a cut fleet.

**How it showed.** Both commands succeeded and both zones saved writes, as their plans warn. When the cut healed, the witnesses latched within two seconds, and every group stopped, as designed. In those seconds each zone still answered from its own history.
But `status` said only "Zone west is lost, and not every group serves without it", and advised the same `site lose` again. Only the voters' logs and `recover` spoke of a fork, and no page gave the way out.

**Cause.** In two zones, `status` puts one root cause in the place of every stopped group's own problem. A lost site came first.

**Fix.** A fork comes first. The manual has the way out: switch one zone off, `recover --all` for the witnesses and then the groups, `apply --keep mine`, and `site return`.

That was run keeping each zone, with one group and with two. Which processes have latched when a zone is switched off depends on who met first, and so do the plans, of which some ask for `--dead`.
The test at first expected one wording, and now confirms whichever comes. The kept zone's write survived, the plan called the recovery lossy, and the other zone's client got `ErrLost`.

**Cost.** None.

**Test.** `TestZonesThatHaveGivenEachOtherUpStopAndAreLedOutOfTheirFork`.
