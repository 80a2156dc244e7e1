# An old password file stopped a fleet, or went on admitting its comments

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A fleet of `85a9e87a` had a comment in its password file. In one folder, no voter started on the new build. On hosts, `AUTH #` worked until the file had been both mended and applied.

**Cause.** Every reader refused such a file, though only an edit needs to be refused. Hosts have just the hashes of its words.

**Fix.** Readers take the lines that are plainly passwords. `upgrade` publishes just those, and `status` fails until it has. `apply` still refuses an edit with a comment.

**Cost.** A client that logged in with one of several words on a line is shut out.

**What failed.** The old `muster apply` rewrites the file with one word a line, so a published comment's words still looked like passwords. A later tester (a model) logged in with one. Keeping every generated password then kept one that had been commented out, as another tester showed. Such a file now gives up to two words before the first `#`, or else its only generated password, if that is first, or is last after a single heading. Without that last condition a commented-out one replaced the real one, as a third tester showed. In any other case it must be mended before the upgrade. That tester's script now stops at this refusal, and passes if it then mends the file.

**Test.** `TestAnEarlierReleasesCommentsNeitherStopAVoterNorLogIn`, `TestACommentThatWasRewrittenWordByWordGivesNoPassword`.
