# A backlog in full packets

The test of that open bug is now `TestABacklogWhosePacketsEndWithWholeCommandsDoesNotHideItsAge`. It has the same commands, packets and gaps, and its wire now says that the packets are full, as a real socket does. The write follows in the same stream.
The old case, in which the voter does not know them to be full, still fails, and is the first of `TestOpenBugABacklogThatComesInShortPacketsCanHideItsAge`. `TestABacklogOfEqualCommandsDoesNotHideItsAge` shares the helper, and still passes without knowing the packets' size.

A second reader checked this. The old case is kept as an open bug, the new tests fail without the rule, and the test of equal commands still catches its mutant.
