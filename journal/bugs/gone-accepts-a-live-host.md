# `host remove --gone` accepted a live host after a power cut

**Found by** the outside review of `6876a3c`.

**How it showed.** One host was dead, and the operator named its neighbour. That host's good disk was replaced by an empty one, with no confirmation.

**Cause.** The check asked whether the host's voters served, and none does while its group is down.

**Fix.** Any process that answers there is a sign of life, and so is a leader there that other voters follow. That is checked for the plan, and again before each slot moves. A revoked host does not count, so that a stolen one can be removed.

**Cost.** None that we know of.

**Test.** `TestAHostThatAnswersIsNotGoneThoughItsGroupIsDown`.

**A second reader** cut the operator off from three live hosts. The command refused, since the other voters followed a leader there.
