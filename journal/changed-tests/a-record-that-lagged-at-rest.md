# A record that lagged at rest

`TestANoteLeavesOutWhatIsOnItsWayAndGetsNoReceiptIfThatIsLost` loses the note that follows the record's end, which it took for the log's. In seed 2 a resting group had logged an entry that no note had yet named.
So no note was lost, and there was no gap to find. The test now reads once first, which brings the record up to date. Its seeds, times and assertions are the same.

A second reader (a model) found it as strict, by reading. One read is added before the fault, and nothing is removed.
