# `TakeOver` returned old labels under a new version

**Found by** an independent tester of the Go client (a model).

**How it showed.** The old owner changed an alias between the listing and the handover. For one version, `TakeOver` and `Get` gave different aliases.

**Cause.** The handover's stamp was put on the listed session.

**Fix.** It hands over with `IfVersion`. After a conflict it hands over without, and then reads the session. If that has changed again, it returns only the key, owner and stamp.

**Not chosen.** Repeating with `IfVersion` until it holds. An owner that keeps writing could then keep its session for ever.

**Cost.** Two more calls for a session that was written meanwhile.

**Test.** `TestTakeOverReturnsTheLabelsOfTheVersionThatItReturns`.
