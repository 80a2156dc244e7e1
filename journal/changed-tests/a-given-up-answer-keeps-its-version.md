# A given-up answer keeps its version

Seed 105 of `TestRandom` failed as `not-linearizable`, and the simulator's check was wrong. A handover was answered, a confirmed lossy `recover` gave that answer up, and the write itself survived.
Its client then quoted the fence and the version that it had been told, and succeeded. The check kept the fence of such an answer but not its version, so it demanded `CONFLICT`.

It now keeps both. As before, it also tries the write with neither, since the attempt that survived may be an earlier one. So the only histories that newly pass are those in which the session has exactly the version that its client was told.

No second reader has checked this yet.
