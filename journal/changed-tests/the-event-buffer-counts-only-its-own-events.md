# The event buffer's test counts only its own events

`TestEventsAreDroppedByTheBufferOfTheLeaderThatLoggedThem` requires exact counts of missed events, from a consumer of all events. It began under the simulator's load, and only stopped new calls.
A call under way, or a session of that load that expired, then added an event. With [a longer interval](../rounds-by-rate.md) its first seed counted 31 for 30, and with a pause for the calls several of 40 seeds still miscounted.

It now starts no load. Its counts and seeds are as they were, and it passes on 40.

**A second reader (a model) agrees.** The counts are still exact, and they could not be beside that load.
