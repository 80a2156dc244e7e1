# Tests that safer defaults changed

| test | change | why it is as strict |
|---|---|---|
| `TestLoggingIn` | `AUTH any-name` with the default password must now fail | it pinned [the bug](../bugs/an-unknown-name-logged-in.md). It still logs in as `default` |
| the rig's HTTP requests | they give the name `default`, and not `rig` | the same |
| the gateway's tests with `--token-key` | they give `--token-issuer`, and their tokens name it | no assertion has changed |
| the voters' tests of HTTP | they give the name `default`, and not `user` | as for the rig |
| `TestAnOlderPasswordIsSentAndHashedAsBefore` | its successor demands that the password is not sent | it pinned [the bug](../bugs/musters-own-clients-sent-an-old-password.md). The hash is still checked |
| tests that back up a fleet with TLS, or load an unproved file | they give `--unencrypted` or `--allow-unproved` | no assertion has changed |
| `TestALimitedUserHasAllOfTheGoClientAndVotersNeedNoPassword` | the name `prometheus` with the default password must now get 401 | the same request as `default` must get 200 |
| `TestOrdersAndRefusalsOverHTTPAreLoggedWithWhoMadeThem` | its wrong password has the form of a key | any other no longer reaches a voter. The failed login must still be logged |

`TestASocketThatHasBeenClosedDoesNotPassForRoots`, which was new, was rewritten to admit root's own socket while that lingers. The expected failure for old passwords went with its bug.

**Second reading** (a model): each test in the table is as strict as before.
