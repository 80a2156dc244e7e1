# Orders that regroup a move
`session.TestAnOrderFromAStaleFolderChangesNothing` expected an order for part of a frozen move to be called a contradiction. The answer is now "frozen", so that case has gone to
`TestAnOrderWaitsForEveryParcelThatHasSomeOfItsHashSlots`, which still requires that it changes nothing. `muster.TestRecoverFindsADeedThatOnlySomeVotersOfAGroupRemember` restarted one voter of each group.
The test that replaces it restarts them all, and loses the folder, before each of two recoveries.
