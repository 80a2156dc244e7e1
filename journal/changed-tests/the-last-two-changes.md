# The last two changes

The auditor who ran seed 13, and who wrote none of the code, checked these at `0dca629`.

**The client's test of a loss just after a move (`110b280`) is as strict.** The old test required the loss to be handed to the new owner, which was the mechanism that had the race.
The new one requires that a call to the new owner waits for a verdict. It fails on the code before that commit. Unlike the old one, it stops short of the `ErrLost` itself, which `test.TestTheClientNoticesARestoreAfterAMove` covers.

**`TestStockClientsSeeOnlyRedirectsInAResize` (`821a334`) was wrong** to forbid a closed connection after an election, since [that is documented](../../docs/reference/commands.md#order-and-overload), and keeps a pipeline in order.
A throwaway test with no resize had leadership pass away and back four times under rueidis. One command failed on a broken connection, and its repeat got the right count.

The new form is as strict about lost and doubled writes, because a repeated `INCR` must still get the exact count. It is as strict about closed connections whenever no former leader is elected again,
which was so in all four runs in which that was counted. With a planted bug that drops a connection at a voter's first redirect to another group, both forms fail. Three limits remain:

- The allowance is one count for the whole fleet and the whole run. So on a starved machine an election that closed nothing could excuse a connection that the resize closed.
- It can still fail wrongly. By reading, a voter also closes such connections at its first election, which is not counted. (The throwaway test saw one close as `connection reset by peer`, so at the auditor's advice that now counts as `EOF` does.)
- With rueidis, neither form noticed a planted bug that closes the connection gracefully just after such a redirect. The client probably meets that close while it refreshes its map. That was not confirmed, and the other clients were not tried.
