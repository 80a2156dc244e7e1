# The proxy refused a write of 1,023 or 1,024 words

**How it showed.** An `RPUSH` of 1,024 words got "the command is too big" through the proxy, though a voter took it.

**Found by** an independent tester, on real processes.

**Cause.** The proxy puts `ONCE` and an ID before each write, and the voter counted those two words.

**Fix.** A voter no longer counts them.

**Cost.** None. A leader of the older build still refuses such a write, and does not apply it.

**A second tester** sent writes of 1,022 to 1,025 words through the proxy, to voters of this build and of `6876a3c`, and saw the test fail without the fix.

**Test.** `client.TestTheIDOfARawWriteDoesNotCountAmongItsWords`.
