# One process that refused the login still failed the Go client's calls

**Found by** the outside review of `6876a3c`.

**How it showed.** Four voters accepted the login, and a process at the old leader's address said `WRONGPASS`. Calls failed with `ErrRejected`.

**Cause.** In a large fleet the client knows only a group's leader until it has connected, so one refusal was "most". And a refusal counted for 90 s, even after the password had reached the voters.

**Fix.** It takes three refusals, and none counts once any voter has accepted the same user and password. While a group's voters are unknown, those of any voters count.

**Cost.** A wrong password in a large fleet is reported after three dials, where it took one.

**A second reader** read the change and reran the case that first showed the bug, and found no fault.

**Test.** `client.TestOneRefusalOfALoginIsNeverMostOfAGroups`
