# A fork of two zones need not stop its data group

Another model read three rows of [an earlier review](loose-pods-retention-and-the-load-generator.md) again. It wrote none of these tests, and ran none.

| change | verdict |
|---|---|
| `sites.TestZonesThatHaveGivenEachOtherUp...` (`0484241a`) | **Looser, and not only about words.** "0 of 1 group serving" was its only check that the data group stops before a zone is powered off. "The fleet has forked" appears once any witness latches. To be as strict, it should await that again. Confirming whichever plans come is right. The test has that check again |
| [the nine tests whose mutants had survived](scenarios-whose-mutants-survived-the-redesigns.md) | None has lost an assertion. The election's seeds are now 6 in the quick tier and 60 in the full one |
| the simulator's longer scenarios (`1db46b3f`) | As strict in CI. 41 files gained the tag `full`, and the list of tests is the same. `.ci/run`, `.ci/deep` and the mutants all build with that tag |
