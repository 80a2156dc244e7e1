# The outside check's operator follows `recover`'s advice

`recover --group` refuses a move's target while its rolled-back source still has the sessions, and names `recover --all`. The check's operator took groups in a random order, and repeated the refused command until it gave up.
It now runs the command that it is given. Every demand on the outcome is unchanged.

`TestWitnessesThatShareHostsUnaskedLatchWhenThreeOfThoseStartAgain` also follows `status`, which now says that accepting the sharing "may end" a latch. The test still demands that it does.

Neither change has had a second reader.
