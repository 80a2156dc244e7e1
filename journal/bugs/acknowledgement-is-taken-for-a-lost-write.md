# After a move, the Go client took a consumer's acknowledgement for a lost write

**Found by** one of the project's own tests or drills.

**How it showed.** `client.TestWhatSurvivesFailoversSurvivesResizes` began to fail now and then with `ErrLost`, though nothing was lost. [An earlier fix](frozen-hash-slot-stops-events-and-listings.md) had caused it.

**Cause.** An `EXPIRED.ACK` could now succeed while its anchor's hash slot was frozen. The client kept its position as that of a write to the hash slot, and the target rightly said that it had nothing from after the freeze.

**Fix.** The client keeps no position for an acknowledgement, and says so with `CLIENT PLAINACKS`. An older client does keep it, so its acknowledgement gets `STALE` while that one hash slot is frozen.

**Cost.** A recovery that loses only a client's acknowledgements is not reported to it. The events are delivered again.

**Tests.** `test.TestAnAcknowledgementBesideItsAnchorsMoveIsNotTakenForALostWrite`, `frontend.TestAnAcknowledgementDoesNotWaitForItsAnchorsMove` (the wait of older clients [has since gone](the-client-ignored-refusals-of-its-guards.md))
