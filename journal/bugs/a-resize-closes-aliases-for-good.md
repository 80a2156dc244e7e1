# A resize that restarted a retired group closed the fleet's aliases

**Found by** the audit.

**How it showed.** In the audit's hosted fleet, `resize` brought back a retired group that had latched on two empty disks. Every group then refused commands on aliases, though nobody had run `recover`, and the audit waited for ever.

**Cause.** It came with [the repair of aliases](lossy-recover-breaks-aliases.md). `resize` restarts such a group with the roll call of `recover`. That plan could not rule out a loss, so it closed the group to aliases,
and moves carried the closure to the others. Only `muster recover` repairs aliases.

**Fix.** A group that owns no hash slot, takes part in no move and holds no session has nothing to lose. Its restart closes nothing, whichever command orders it.

**Cost.** None.

**Test.** `TestAResizeThatRestartsALatchedRetiredGroupClosesNoAliases`.

**A second reader** found nothing, with real voters. A group that had held only reservations gave its hash slots away, and was then emptied, or rolled back alone, or rolled back while its target was emptied.
After `recover`, look-ups were right and no alias could be taken twice. A `resize` does not restart the latched target of an unfinished move, but asks for `recover`, which repairs what it closes.
