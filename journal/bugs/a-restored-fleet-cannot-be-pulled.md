# A new fleet that `restore` has started cannot be pulled

**Found by** the outside review of `6876a3c`.

**How it showed.** After `init`, `up` and `restore`, `pull --from` failed at every host with "that host has only just joined". Only the first folder knew that the groups had been formed.

**Cause.** Hosts get the whole bundle when `form` publishes the list of formed groups, and `restore` did not publish it.

**Fix.** It does, before it empties the first group.

**Cost.** None that was seen.

**Test.** `TestANewFleetThatARestoreHasStartedCanBePulled`.

**A second reader** read the fix and ran the original case again, which no longer shows the bug.
