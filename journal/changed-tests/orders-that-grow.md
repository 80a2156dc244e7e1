# Orders may grow when the groups are too slow for the rate

`TestOrdersAreSmallAndOneAtATimeInEachGroup` held every order to 128 KiB at the default rate, in a fake fleet whose orders take 90 ms. That fleet reaches a third of the rate, which is
[the fault](../bounded-turns.md#a-resize) that orders now grow to mend. The test now has two rates. At one that the fleet can keep, the largest order must be exactly 128 KiB. At one that it cannot, it must be exactly 512 KiB.
