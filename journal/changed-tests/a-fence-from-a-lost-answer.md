# A fence from a lost answer

The simulator's referee now judges a fleet's keys across one group's loss, unless they have moved to or from that group. It used to stop there. Seed 711000011 of `TestRandomMoves` then raised a false alarm, which a run with one group could have met too.

A create survived a `recover`, but its answer had reflected a later entry, which was lost. So the history kept it as a write with no answer, and the model forgot its fence, which the client went on to quote.
The model now keeps that fence. That is stricter: before, a later read could show any.

`TestEveryFlippedBitIsDamage` is [stricter too](../bugs/a-damaged-last-record-passed-for-a-torn-write.md).

A second reader (a model) found both stricter, by reading. A write may now quote the lost fence, but no other.
