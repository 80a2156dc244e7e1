# The referee lets a source refuse a move whose hash slots it awaits again

Seed 9101050 of `TestRandomMoves` failed with "contradicts what it knows". Both groups of a finished move had gone back, and `recover` made that move again. An order to move one of those hash slots onward, which was planned from the records,
reached the target 20 ms after its founding, and before the parcel. It refused, and changed nothing. That is right: it had no sessions to freeze, and `muster move` says that the move was overtaken.

The referee took every such refusal for a fault. It now excuses one only if an accepted plan has that group await those hash slots, and the process has yet to get them. The seed then passes every other check.

**Second reader.** Sound (a model, by reading). The excuse needs that process's map to be behind a range which a plan has sent to it, and `freeze` can only refuse such hash slots. It ends as they arrive, though the plan stays listed.
It is a little wider than it need be: it is judged as the order is sent, so it covers a parcel that arrives before the order is applied.
