# A finished restore left deeds unsigned

**Found by** reading the code.

**How it showed.** A `restore` that was killed after it had opened the last group said, when repeated, that it had finished already. It had not signed the moves and deeds afresh, so voters that restarted could send clients elsewhere.

**Fix.** The repeat takes those last steps too, which are safe at any time. It still fails, so a script cannot take it for a new restore.

**Test.** `TestTheRepeatOfAFinishedRestoreSignsTheDeeds`.
