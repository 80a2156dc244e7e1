# Unknown zones fail

`health.TestUnpinnedPodsInTwoZonesFailPlacement` required that pods in the zones a, a, b, b and an unknown one do not fail placement. The fifth may be in a or b, so that was [the bug](../bugs/unknown-zones-passed-placement.md).
`TestUnpinnedPodsPassPlacementOnlyWithProof` takes its place, and that of the open bug's test. It requires that case to fail, keeps the other two, and adds ten.

A second reader (a model) found the new test stricter.
