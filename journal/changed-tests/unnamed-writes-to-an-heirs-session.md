# Unnamed writes to an heir's session

`client.TestAFencedOwnerCannotWriteWithAFenceThatItHasRead` demanded that `As("")` could touch a session that had come from a fenced owner. That was [the bug](../bugs/a-fenced-owner-that-names-nobody-overwrites-its-heir.md).
It now demands `ErrFenced` there, and that `As("")` can still delete an ordinary session. The frontend's transcripts changed only in the text of `FENCED`.

The outside check (`tools/promises`) now gives `IFOWNER` in an heir's touch, as the manual says to. It demands the same of that write.

The model of `client.TestRandomCallsAgreeWithAPlainModel` now knows which sessions have come from a fenced owner. It names the owner in its writes to those, except in a touch, which must get `ErrFenced`. Its seeds and steps are the same.
