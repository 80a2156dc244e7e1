# An upgrade kept a commented-out password

**Found by** an independent tester of the last fixes (a model).

**How it showed.** The file had `# production`, a chosen password, and `# was` before a generated one. After the upgrade only the last logged in, in 2 runs of 2.

**Cause.** `85a9e87a` rewrote the file with one word on each line. `passwordsAmong` took a lone generated word for the password if it came last.

**Fix.** Such a word counts only if no comment begins after the first word. Otherwise `upgrade` refuses the file. The script now mends the file when it is told to. No tester has tried the fix.

**Cost.** A file with two lines of heading must be mended by hand too. A file whose only generated password ends its only comment still keeps that password, since nothing tells it from a heading and a password.

**Test.** `TestACommentThatWasRewrittenWordByWordGivesNoPassword`.
