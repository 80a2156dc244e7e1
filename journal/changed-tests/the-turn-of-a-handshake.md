# The turn of a handshake

`loop.TestAHandshakeWhoseWriteBlocksLetsOthersCompute` took the listener's turn by sending to a channel. The turn is now a `turnstile`, so the test enters that.
Its client, its limit of 30 s and what it asserts are the same.

**Checked by** a reader who did not write it: as strict. `enter` waits for as long as the handshake keeps the turn, as the send did.
