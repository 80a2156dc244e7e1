# A witness that returned ended no outage, and `recover` was refused (open in part)

**Found by** an independent tester of the core (a model).

**How it showed.** Witness 1 was down for 35 s, witness 0 then failed, and witness 1 returned. No group served. `status` blamed redirects, and `recover --dead w0` said that no recovery was needed.

**Cause.** The group had dropped its record at witness 1, and can join a new one only with a receipt from witness 0. That wait is needed for safety. A survey takes any group with a leader for serving.

**Fix.** `status` and `recover` name the witness that is needed, and the steps if it is gone. A broken link no longer drops a record, since [followers relay](one-broken-link-to-a-witness-keeps-a-group-down.md).

**Not chosen.** Letting `recover` stop voters that have a leader. There was no time to check that, so they must still be restarted first.

**Cost.** None.

**Test.** `TestAGroupWithoutReceiptsIsToldWhichWitnessItNeeds`.
