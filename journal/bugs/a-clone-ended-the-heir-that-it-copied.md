# A clone that took an heir's name ended the original

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** A seated heir's host was cloned, and the clone took its name in DNS. The original's `muster up` stopped its voter, and moved the true files aside.

**Cause.** It asked for its own process's status by the host's name, and got the clone's refusal.

**Fix.** A status counts as its own only if that process is bound to an address of this machine. Otherwise it goes by whether another host's voter is ready.

**Cost.** None that we know of.

**Test.** `TestAClonesRefusalDoesNotStopTheOriginal`.
