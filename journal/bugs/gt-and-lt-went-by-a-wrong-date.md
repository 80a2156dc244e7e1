# `GT` and `LT` went by a wrong date

**Found by** a tester (a model) of [the fix of `PTTL`](pttl-reads-short-under-a-fast-leader.md), in two ways.

| how it showed | cause | fix |
|---|---|---|
| After an outage three voters returned, one with a clock two hours slow. With 22 s left of a key's `PXAT`, `PEXPIRE 37000 LT` succeeded, and the key lived 15 s past its date though the clock was corrected | That fix had made them go by the date of expiries, which one slow clock of three holds back | They are refused while that date is in doubt, as `PXAT` is. A repeat with an ID still gets its first reply |
| In one transaction, `PTTL` gave 13,944, and `PEXPIRE 16967 LT` succeeded. The clocks were right | A command got its date when it was queued | It gets it at `EXEC` |

**Cost.** While the date is in doubt, `GT` and `LT` are refused even for a key that has no date. Only the store knows that, and the refusal comes before it. On a porter each such command takes the voter's lock, as `PXAT` does.

The first find's script expected `GT` to succeed. A copy accepts its refusal, if the key then ends at its date. That passes, as does its control, and fails without the fix. A second reader (a model) tightened it.

**Test.** `frontend.TestNothingIsComparedWithADateThatIsInDoubt` and `frontend.TestATransactionComparesExpiriesByTheDateOfItsExec`.
