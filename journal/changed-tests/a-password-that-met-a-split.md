# A password that met a split

The audit's operator took the password of `user rotate begin` only if that command succeeded, and ran `finish` regardless. After a split of the bundle it now runs `apply`, as advised, and moves its clients before it finishes.
No check, limit or seed has changed. `muster.TestAUsersRotationIsNotFinishedBeforeItHasArrived` also checks what a second `begin` advises.

Someone who wrote none of them read the changes of 1b4d8b9 to `client.TestAFailoverNeedsNoNewConnectionToTheNewLeader`, and of bd169ae and 962f290 to the audit. The first is stricter, and fails with a client that never uses its spares.
The others change no check, though with `-old` no alias is passed on while a group's last voter is upgraded, even in the manual fleet, which has no old binary.
