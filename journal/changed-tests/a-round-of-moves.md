# The test of a round of moves

`TestARoundMovesOneSlotOfAGroupAndKeepsTheirOrder` has moved from `upkeep` to `fleet`, with the code that it tests. It has the same moves and the same three checks, and now calls `Config.Rounds` on a fleet of five hosts.

A second reader (a model) compared the versions, and found nothing weaker.
