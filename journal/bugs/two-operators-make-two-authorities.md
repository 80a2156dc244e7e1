# Two operators made two authorities that nothing could join

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** Two operators who reached no common voter of group 0 ran `rotate authority begin --unchecked` at once. Both succeeded, and the rotation could never go on.

**Cause.** The turn that keeps two such commands apart passed over silent voters, however many.

**Fix.** A turn needs a majority of group 0, for `restart` too. Only `--offline` does without, as a fleet whose authority has expired must.

**Cost.** While group 0 has lost its majority, `rotate authority begin` needs `--offline`.

**Test.** `TestNoTurnIsTakenFromAMinority`. In the tester's script both commands are now refused, so it had to begin the rotation again once the network was whole.
