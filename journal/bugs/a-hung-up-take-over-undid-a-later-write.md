# A hung-up take-over undid a later write

**Found by** an independent tester (a model), on real processes. Release 7 does not have it.

**How it showed.** While a hung-up `OWNER.FENCE` waited for a slow consumer, other programs hung up on `SESSION.TAKEOVER A B` and on a subscription. A later handover to `A` was confirmed, and the take-over then gave that session to `B`. The subscriber missed a later write, and nothing was counted as missed.

**Cause.** [A rule](a-hang-up-in-a-take-over-stopped-the-proxy.md#one-rule-which-was-undone) let commands pass every departed write that goes everywhere during such a pause. Its argument covered only the fence that had paused, whose owner can gain no session. The writes behind it had not begun.

**Fix.** The rule is undone. A command passes only a fence that has shut its owner out, or a repeat of it, and only if that owner has none of its keys.

| option | why not |
|---|---|
| step aside for the paused fence alone | a program that has hung up and come back still finds a session with its old owner, which promise 431 forbids |
| reword that promise | the wait costs time, and events whose loss is counted. Passing gives a wrong answer that nobody can detect |

**Cost.** A consumer can again stall the proxy for 20 s and miss events, in the cases that the known issues list.

**Test.** `proxy.TestNoCommandPassesWhatOthersHaveHungUpOnBehindAFence`.
