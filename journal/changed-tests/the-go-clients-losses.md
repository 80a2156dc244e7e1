# The Go client's losses

`client.TestALossFoundJustAfterAMoveStillStopsTheNewOwnersCalls` required that the new owner's call waits for another verdict. Losses are now kept by hash slot, so it requires `ErrLost` itself.
