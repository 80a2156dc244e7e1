# `site lose` and `--gone` took the slots of voters that served

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Only the operator's machine could not reach a zone. `status` advised `site lose`, which superseded three ready voters. `host remove --gone` revoked a live host.

**Cause.** The commands went by what they could reach themselves. They asked followers about their leader, but no leader about its followers.

**Fix.** A leader's status lists the voters that answer its heartbeats. All three commands use one test of whether the group hears a voter that they cannot reach.

**Cost.** The commands wait out an election timeout after a host has gone dark. A leader of `85a9e87a` gives no such list.

**Test.** `TestASiteThatOnlyTheCommandCannotReachIsNotLost`, `TestAHostWhoseFollowerIsHeardByItsLeaderIsNotGone`, `TestALeaderSaysWhichVotersItHears`.
