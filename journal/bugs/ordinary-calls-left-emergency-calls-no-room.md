# Ordinary calls left the Go client's emergency calls no room

**Found by** an independent tester (a model).

**How it showed.** With zones 40 ms apart, one client offered 32,000 updates a second, of which 23,000 were answered. Of 1,200 emergency calls, 131 to 253 failed at once with `ErrOverloaded`.

**Cause.** Emergency calls were spared only the lower bound. A group that counts as stalled is spared it too, and this one often did, because its answers came in clumps over 30 ms apart. Ordinary calls then took all that the group may have of `MaxCalls`.

**Fix.** For an emergency call, a group may have twice as many calls as are free, and not just as many (`client/admission.go`). So one group's ordinary calls stop at half of `MaxCalls`, and its emergency calls at two thirds. The total still never exceeds it.
A reserve taken from the ordinary calls' half would have refused calls that release 7 accepts. The tester tried ignoring stalls, and two calls still failed.

**Cost.** A group that is down, with many emergency calls, leaves the others a third of `MaxCalls`, where it left half.

**Its ordinary calls were not held to the lower bound either,** and so waited for over a second. Now a stall spares a group that bound at once only if it has had no other for a second. Otherwise it must last for 400 ms.
So a group that fails within a second of a stall, while the client is overloaded, has more of its calls refused for that long. `client.TestTheQueueOfAGroupThatAnswersInClumpsIsCutShort` has both cases. It was not measured between real zones.

**Test.** `client.TestOrdinaryCallsThatFillTheBoundLeaveRoomForEmergencyCalls`.
