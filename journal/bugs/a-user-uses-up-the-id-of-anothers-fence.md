# A user used up the ID of another's fence

**Found by** an independent tester (a model).

**How it showed.** Two users fenced one owner, each with its own `PREFIX` and the same `ID`. The second got `ERR`, and its owner went on writing.

**Cause.** [A fence's ID covered its user's prefixes](one-users-fences-harm-the-others.md), but a command that names one has none of those.

**Fix.** From feature level 8 the ID covers the named prefix. A reply from before is still found by the very same write.

**Cost.** One ID with two prefixes is now two writes, where it was an error.

**Test.** `session.TestFencesThatNameDifferentPrefixesShareNoID`.
