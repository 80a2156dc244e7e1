# Narrowing a subscription dropped notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** A subscription to every record was PUT again, naming one. 27 of that record's 33 changes were never sent or counted.

**Cause.** A newly named record was heard from its present version on, though the subscription had covered it before.

**Fix.** Such a record has no first version. What the new filter leaves out is still not sent, as after a DELETE, and the manual now says so.

**Test.** `udsf.TestNarrowingASubscriptionKeepsTheNoticesOnTheirWay`.
