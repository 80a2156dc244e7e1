# A given-up answer keeps its version

Seed 105 of `TestRandom` failed as `not-linearizable`, and the simulator's check was wrong. A handover was answered, a confirmed lossy `recover` gave that answer up, and the write itself survived.
Its client then quoted the fence and the version that it had been told, and succeeded. The check kept the fence of such an answer but not its version, so it demanded `CONFLICT`.

It now keeps both. As before, it also tries the write with neither, since the attempt that survived may be an earlier one. So the only histories that newly pass are those in which the session has exactly the version that its client was told.

**Second reader (a model).** The product was right, but the check had become too lenient, and is mended.
At `d9119d17`, with `-kind data`, the handover was told a version and a fence that end in 286747. The founder's log had that write, though not the later position at which it was answered. The next handover quoted just that stamp.

But the told version was never compared with the key's highest. So a given-up write could be put after a later one, and take the version back, which the earlier check caught.
A told stamp must now fit as an answered one must. `TestAGivenUpAnswerExplainsOnlyTheVersionThatItToldAndOnlyInItsPlace` failed without that, and the seed still passes.
