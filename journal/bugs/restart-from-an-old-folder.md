# `restart` from a folder that had missed a resize took a group's majority

**Found by** the outside review of `6876a3c`.

**How it showed.** Two hosts of an added group were down. From a colleague's folder the command restarted the other three, and printed "Done".

**Cause.** It neither caught up nor compared its files with the voters', so it never looked at that group.

**Fix.** It catches up first. For the plan, and again before each host, it stops if a voter has a later bundle or, in a fleet with none, another layout.

**Cost.** One more look for each host. Any change that another operator publishes meanwhile stops the command, which must then be run again.

**Test.** `TestRestartFromAFolderThatHasMissedAResizeSeesTheNewGroup`.

**A second reader** ran [every command from an old folder](../runs/every-command.md). Only `replace` did not catch up, and it does now: `TestReplaceFromAFolderThatHasMissedAResizeKnowsTheNewGroup`.
