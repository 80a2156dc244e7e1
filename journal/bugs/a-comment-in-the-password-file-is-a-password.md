# Each word of a comment in the password file was a password

**Found by** an independent tester of ordinary trouble in the field (a model).

**How it showed.** After an operator had added a comment, `AUTH #` logged in as the default user.

**Cause.** The file was split into words.

**Fix.** It takes one password a line, and two at most. Anything else is refused, with the line's number.

**Not chosen.** Skipping comments: scripts take the file's first line for the password.

**Cost.** A fleet that had such a file did not start, which was [mended later](an-old-password-file-stops-a-fleet.md).

**Test.** `TestAWordOfACommentIsNoPassword`.
