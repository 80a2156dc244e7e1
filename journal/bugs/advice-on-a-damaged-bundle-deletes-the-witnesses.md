# The advice on a damaged bundle deleted the witnesses' disks

**Found by** an independent tester of use in the field (a model).

**How it showed.** `muster up` said to delete all but the join file and `data/`. Done on two hosts after a power cut, that kept the fleet down. `SECURITY.md` gave the same advice.

**Cause.** Both texts were older than the witnesses.

**Fix.** Both keep `witness/` and `served/` too. It costs nothing.

**Test.** `TestAHostThatHasLostItsBundleTakesNoOlderOne`.
