# `status` said that a live host had fallen silent

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** After a drain on separate machines it said that two slots had passed to their heirs, and offered `host remove --gone` for hosts that were up.

**Cause.** Probably the moved voters had been started at their heirs' addresses, which makes them heirs. We did not repeat that run. The message took the home's silence for granted, unless a process for that very slot answered there.

**Fix.** If any process answers on the home's host, `status` says that the host is up, and names only `site return`.

**Cost.** None.

**Test.** `TestAHostThatIsUpIsNotSaidToHaveFallenSilent`.
