# An instant with a JSON escape was refused

**Found by** an independent tester of standards (a model).

**How it showed.** A record, a timer and a subscription got 400 if the `+` of an offset was written `\u002B`. The offset `+24:00` was accepted, and made the handler panic.

**Cause.** `time.Time` does not unescape JSON, and reads offsets that it will not write.

**Fix.** `sbi.Instant` decodes a string first. An instant that cannot be written gets 400.

**Test.** `udsf.TestInstantsAreReadAsJSONStrings`.
