# First TTLs took a full store far past its overdraft

**Found by** an independent tester of the store under stress (a model).

**How it showed.** Giving TTLs to the small keys of a full group took it from 64 to 84 MiB, and handovers then got `OOM`.

**Cause.** A first TTL takes 24 bytes, and was always admitted.

**Fix.** It may use three quarters of the overdraft. A TTL that exists can still always be changed.

**Test.** `frontend.TestFirstTTLsLeaveAFullStoreRoomForHandovers`.
