# The gateway logged a session's key

**Found by** an independent tester of guards (a model).

**How it showed.** Once its user had lost its prefix, the log had a subscriber's IMSI.

**Cause.** A voter's `NOPERM` quotes the key.

**Fix.** The gateway logs nothing after that word, for requests and for feeds. [One rule for all services](errors-brought-keys-into-logs.md) has since replaced that.

**Test.** `udsf.TestARefusedKeyIsNotLogged`.
