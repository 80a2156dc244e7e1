# A put with a taken alias stayed in doubt

**Found by** the seeded test of the Go client, on its first runs.

**How it showed.** A `Put` with no `ID` lost a reply, got `NEEDS`, and then found its alias taken. It gave `ErrUnknown`, though its group was serving.

**Cause.** Only a put with the caller's own ID asked its group for a refusal that is remembered.

**Fix.** One that is in doubt does too.

**Cost.** None.

**Test.** `client.TestRandomCallsAgreeWithAPlainModel`, with seed 2.
