# A repair of aliases gives a live session's alias to one that has come back

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader recovered group 1 from old disks while the repair for group 0 was waiting for it. That brought back a deleted session, whose alias had passed to a session of group 2.
The repair took the alias from the live session, whose group had lost nothing, and left it with the deleted one for good.

**Cause.** [A repair now lets other recovers in](a-repair-of-aliases-holds-up-another-recover.md), but it chose its suspect hash slots when it began. It took both sessions for sound, and so took the alias from the one that had the reservation.

**Fix.** Before it prefers a session to the one that has the reservation, the repair asks whether that session's group is closed to aliases by now. If so, that session loses the alias.

**A twin, found by reading.** A repair also keeps the owners of hash slots as they were when it began, and `recover --aliases` could begin between two moves of a running `resize`. It could then miss the new owner when it revokes tokens,
or compare a revoked token with the wrong group's counter. It now takes the lock of a `recover` first, as a confirmed plan does.

**Cost.** One more look at a group for each such contested alias. `recover --aliases` is refused while a `resize`, a `move` or a `restore` runs from the same folder.

**A second reader** found that the repair [still chose wrongly when it suspected both sessions](a-repair-of-all-groups-takes-a-live-sessions-alias.md), and replaced the rule.

**Tests.** `TestARepairTakesNoAliasFromALiveSessionForOneThatAnotherRecoverBringsBack` and `TestARepairOfAliasesDoesNotBeginWhileHashSlotsAreBeingMoved`. Both failed without the fix.
