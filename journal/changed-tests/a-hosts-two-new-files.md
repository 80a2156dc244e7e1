# A host's two new files

A host now keeps `credentials/bundle.head` and `bundle.reserve`. `fleet.TestAHostGetsOnlyItsOwnSecrets` expects them, and `TestAnOperatorCannotStandInForTheAuthority` and
`TestAHostFromBeforeBundlesAdoptsOnlyItsAuthoritys` let them change with the bundle. `status.golden` has the new field `misdirection`, which older builds ignore.

`test.TestRecoveringBesideLiveVotersUnderTheSameNamesFencesThem` forked a group with a `recover` that could reach the five live voters, and overlooked them since their names led to copies.
A look now finds them, so `recover` refused and the test failed. It now requires that refusal, and that `status` does not call the group serving. Then it cuts the operator off
from the live voters, and goes on as before.
