# `status` blamed UDP for routes that a new operator's key had voided

**Found by** a trial of every command under faults.

**How it showed.** The power was cut between `rotate operator` and the `move --finish` that it asks for. Every voter then sent clients to the wrong group for some hash slots, and `status` failed for as long as it was watched, over a minute. It advised letting UDP through, or moving the hash slots. Clients were served all the same.

**Cause.** Voters believe a moved hash slot's route only with a present key's signature, and `status` did not list that among the causes.

**Fix.** The advice names `move --finish`, which mended the fleet at once.

**Cost.** None. `status` still cannot tell which of its causes applies.

**Test.** The case "a voter has an old map" of `health.TestChecks`.

A second reader found no fault in the fix, and saw the test fail without it.
