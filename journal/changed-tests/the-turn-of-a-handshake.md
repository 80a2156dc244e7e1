# The turn of a handshake

`loop.TestAHandshakeWhoseWriteBlocksLetsOthersCompute` took the listener's turn by sending to a channel. The turn is now a `turnstile`, so the test enters that.
Its client, its limit of 30 s and what it asserts are the same.
