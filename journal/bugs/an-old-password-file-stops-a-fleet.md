# An old password file stopped a fleet, or went on admitting its comments

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A fleet of `85a9e87a` had a comment in its password file. In one folder, no voter started on the new build. On hosts, `AUTH #` worked until the file had been both mended and applied.

**Cause.** Every reader refused such a file, though only an edit needs to be refused. Hosts have just the hashes of its words.

**Fix.** Readers take the lines that are plainly passwords. `upgrade` publishes just those, and `status` fails until it has. `apply` still refuses an edit with a comment.

**Cost.** A client that logged in with one of several words on a line is shut out.

**Test.** `TestAnEarlierReleasesCommentsNeitherStopAVoterNorLogIn`.
