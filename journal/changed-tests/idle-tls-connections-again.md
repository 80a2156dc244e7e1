# Idle TLS connections, again

`TestIdleConnectionsKeepLittleOfTheirLargestCommand` is back, with the same connections, commands and limit of 8 KiB, since the loop frees TLS's buffers again. It now also holds the charge to that limit.
`TestAnIdleConnectionKeepsLittleBeyondWhatItsHandlerIsTold` keeps its limits, and runs with the freeing turned off, so that it still tests the charge. `TestRecordsAndKeyUpdatesThatComeInPiecesAreFollowed` now has the buffers freed whenever they can be.

A second reader checked this against the test as it was first written, and it is as strict. The test of records fails if either buffer is freed while it holds part of a record or of a key update.
