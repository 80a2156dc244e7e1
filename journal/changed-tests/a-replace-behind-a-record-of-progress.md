# A replace behind a record of progress

`TestAReplaceThatArrivesDuringAnotherChangeTakesTheNextTurn` failed in 2 runs of 160: seed 16 with a witness, and 73 with a data group. CI plays neither.

The script was wrong. It held back acknowledgements, started a copy, and took the change that was held up to be the reseal. In those seeds the leader proposed a record of progress just before that.
The operator's order then took the next turn, as it should, and the script complained that the reseal had not come first.

It now holds acknowledgements back from the moment when the reseal is sent. Every demand, wait and seed is as before, and the same mutant must fail it. Seeds 1 to 300 pass with both kinds of group.
Idling for three more seconds first did not do: seed 44 still failed.

**Second reader: as strict,** by reading. The packet that proposes the reseal turns the hold on, so no acknowledgement of it can pass. Both demands still fail if it is not the change that is held up.
