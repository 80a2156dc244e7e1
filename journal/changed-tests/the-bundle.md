# The bundle

Tests that copied files to hosts by hand now join the hosts, and keep one behind by holding its folder's lock.

- `TestRotationUnderLoad` has the same load, steps and kills, each with two hosts ahead of three. It now also repeats each step. The wait after a kill leaves out only the new `bundle` check, which that state fails on purpose.
- `TestUsersChangeUnderLoadWhileVotersAreKilled` no longer restarts every voter first to take the passwords file away, since a host never has it. It requires that each change reaches all five hosts, where it required that none had.
- `TestResizeOnHosts` still requires that nothing moves while one host is behind. It no longer requires that `up` refuses a host with no voters, which now waits for some.
- `TestAThiefsOwnEraFencesNoVoter` and `TestFormIsSafeToRepeatEvenWithoutItsRecord` delete the folder's bundle too, which would otherwise undo their edits.
- The test under systemd joins its hosts. Its lasting fault now moves the host's key and join file away too, since `up` would put `fleet.toml` back.

The simulator's `recover` now asks the other groups first. An operator whose folder has been lost or copied confirms no plan that names a silent group, and after ten seconds ends that group's faults.
Its first versions waited without a limit for a dead process or a very slow disk, and several seeds failed for liveness on that. The limits of those checks are unchanged.
- `deploy.TestAHostThatMissedAChangeRaisesATicket` made one voter differ by restarting it after `rotate routes`. Running voters now take those keys too, so the voter starts from a folder that missed a new user.
- `TestAClientThatAloneCannotReachALeaderSaysSo`: such a client is now served through a follower. So the test hides `CLIENT SPLICE` from the voters, as if they were of an older build, for which it needs a fleet without TLS. It requires the same error as before.
