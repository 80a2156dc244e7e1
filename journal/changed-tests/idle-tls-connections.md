# Idle TLS connections

The test of that open bug is now `TestIdleConnectionsKeepLittleOfTheirLargestCommand`. It allows 8 KiB for each connection, where the symptom was 26, and its commands are also answered. It leaves no budget for spare capacity, as thousands of other connections would.

A second reader found that as strict as the open bug's test, and then replaced the fix, so that TLS's buffers are charged and no longer freed. The test is now `TestAnIdleConnectionKeepsLittleBeyondWhatItsHandlerIsTold`.
It has the same connections and commands, and allows twice the charge and 2 KiB. The test of an unfinished record that survives shrinking became `TestRecordsAndKeyUpdatesThatComeInPiecesAreFollowed`,
and `TestAnUnfinishedTLSRecordIsCharged` became `TestTheRoomThatTLSKeepsIsCharged`, with the same limits.

A third reader checked these. The last two are as strict. The first is not, in bytes: it allows a connection about 40 KiB where the old one allowed 8, since that memory is now charged and not freed.
What keeps the voter within its limit is now that test and `TestTheRoomThatTLSKeepsIsCharged` together. The first had no bound on the charge itself, so it would have passed any use of memory that was reported. It now allows 20 KiB.
