# The referee lets a source refuse a move whose hash slots it awaits again

Seed 9101050 of `TestRandomMoves` failed with "contradicts what it knows". Both groups of a finished move had gone back, and `recover` made that move again. An order to move one of those hash slots onward, which was planned from the records,
reached the target 20 ms after its founding, and before the parcel. It refused, and changed nothing. That is right: it had no sessions to freeze, and `muster move` says that the move was overtaken.

The referee took every such refusal for a fault. It now excuses one only if an accepted plan has that group await those hash slots, and the process has yet to get them. The seed then passes every other check.

**Second reader.** Sound (a model, by reading). The excuse needs that process's map to be behind a range which a plan has sent to it, and `freeze` can only refuse such hash slots. It ends as they arrive, though the plan stays listed.
It is a little wider than it need be: it is judged as the order is sent, so it covers a parcel that arrives before the order is applied.

**Another reader** (a model). The product was right. A source can freeze only what it owns at the epoch before the order's, and a freeze without the sessions would have sent an empty parcel onward.
The refusal changes nothing. Its message blames another operator's move, which is misleading here, and harmless.

The referee excused more than it had to, in two ways. The process could be behind anywhere in the awaited range, and not just in the ordered hash slots. And the order could be of any epoch, though only one that goes beyond the awaited epoch is explained by this.
It now requires both. The seed passes, and still fails without the excuse.
The gap in time stays, since judging as the answer arrives would fail a right refusal.

**A reader of that tightening** (a model, by reading). Sound. The new excuse implies the old one: it looks at the part of the awaited range that is ordered, at the same epoch, and adds a condition. So it can only fail more runs.
The excuse still covers the whole order if one hash slot qualifies, which is right, since a source refuses an order as a whole.
