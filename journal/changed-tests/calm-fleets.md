# Calm fleets, and a repeat that went round its hold

`TestARepeatThatIsHeldUpUntilItsIDIsForgottenIsRefused` failed in CI: the write got `:1`, where the test wants an unknown outcome. Its script held only the second attempt.
The leader was slow on the crowded machine, and its log shows a handover in the last second of the call. The client then repeats a call, and that third attempt was not held. `:1` was the right answer.

- The script now holds every repeat. Its demands and waits are as before.
- That fleet and the client's shared one, whose tests harm no voter, have `suspect_after_ms = 2000`. Tests of failovers keep the default.
  With each voter paused for 0.3 to 1.5 s about every 12 s, the client's tests passed, leaving out those of capacity and the long ones of failovers and resizes.
- `Boot` waits up to a few seconds for the first leaders to hand over. So no test meets that handover by accident any more.
- `TestUnusedReservationsAreSweptAsFastAsTheyAreMade` allows a minute for 40,000 reservations, so it is a test of capacity. It is unchanged, and CI runs it with the others of that kind.

**Second reader: as strict,** by reading. No assertion or limit has changed, and the first held repeat must still be delivered and refused.
What is lost is accidental: the client's calm tests no longer run with the default timers.
