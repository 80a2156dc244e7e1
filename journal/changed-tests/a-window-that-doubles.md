# A window that doubles

`TestAWindowIsAtMostHalvedInARoundTripAndIsThenLifted` moves its clock on by a second, and then expects the window to double. The calls that it had queued before are by then old,
and so also wait for [the backlog's window](../client-backlog.md). The test now dates them anew when it moves the clock, and its helper dates every call by that clock. Every figure that it expects is unchanged.

`TestNewCallsPassThoseThatAnOverloadHasHeldBack` covers old calls under a window.
