# Nudsf matched the names of JSON members in any case

**Found by** reading. A meta keeps members that the standard does not know. But `encoding/json` ignores case, so a vendor's `TTL` expired the record, and its `Tags` were indexed.

**The fix.** All JSON from other functions is read by `sigs.k8s.io/json`, which matches exactly. It is the standard decoder with that one change, and the manifests' tests needed it already. `encoding/json/v2` would do too, but Go 1.26 has it only as an experiment.

**Test.** `TestTheNamesOfMembersMatchExactly`.
