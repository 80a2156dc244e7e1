# An operator took a witness's bytes for JSON

**Found by** reading the audit's logs, before any release had it.

**How it showed.** A shrink said that a witness "does not answer like a voter of this version", and then went on.

**Cause.** A voter sends bytes as they are, and the command decoded every reply as JSON. The record had been closed all the same, and the next look showed that, so no test failed.

**Fix.** A caller that asks for bytes gets them undecoded.

**Test.** `TestAnOperatorUnderstandsAWitnessesReply`.
