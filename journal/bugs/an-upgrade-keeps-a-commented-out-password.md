# An upgrade keeps a commented-out password (open)

**Found by** an independent tester of the last fixes (a model).

**How it showed.** The file had `# production`, a chosen password, and `# was` before a generated one. After the upgrade only the last logged in, in 2 runs of 2.

**Cause.** `85a9e87a` rewrote the file with one word on each line. `passwordsAmong` takes a lone generated word for the password if it comes last.

**Fix.** None was tried: it was found too late. The tester suggests refusing a file in which a second word begins with `#`.

**Test.** A script of `TestOpenBugOfEachScript`.
