# The merged checker's first runs

Each scenario that [the merge](../one-outside-checker.md) added was run once or twice, with seed 1. Three or four ran at once on four cores, with the data in memory, mostly at `-ease 5 -seconds 30`. So the loads were light, and the machine starved.
The product was `edbca18c`, or one of four builds on the way to feature level 7. **No run lost a write beyond a confirmed plan, or gave a wrong answer,** but for the known issue in the third row.

| scenario | result |
|---|---|
| all that are not named below, and the older `crashes`, `features`, `hosts` and `owners` | held |
| `witness-third-restarts`, `dark-host` | broke promise 4, as their known issues say |
| `cloned-hosts` | a witness's voter was ready beside the clones, on a build before shared hosts latched. It held on one after |
| `drain-hosts` | **broke 7 twice.** Beside other scenarios, many writes of groups with no handoff took over a second. Alone, one took 1.10 s, just as 14 voters started. A hundred voters on four cores probably explain that, which is not proved |
| `pods`, on `edbca18c` | its 331,051 calls fitted an order. It **broke 4, 18, 28, 34 and 79** in two minutes in which six scenarios ran at once, and commands took 25 s. It was not run again |
| `pods-resizing` | **ran out of time** in its last faults, so nothing was read back or restored. Its 709,458 calls held |
| `pods-manual`, `pods-replies` | held, but some voters wrote too few reply segments to spoil. The first spoiled one, and the second at least five |
| `witness-troubles` | held, but this kernel has no `netem`, so no link was slowed |
| `overlaps-clocks` | five fast clocks fired 106 timers early, which were excused. No other timer was early, though two clocks were fast too |

The checker's own mistakes raised these alarms, and were mended:

- A resent transaction that wrote nothing gets the error of its first write's condition, such as `EXISTS` for a `SETNX` that gave 0, or `NOTFOUND` for a pop that gave a null. The recorder's model lacked those too, so this may be the alarm that it never explained. The records of `machines`, `pods-manual`, `pods-resizing` and `witness-troubles` held when they were judged again.
- With a window of 30 s, the Go client gives a command up after 15 s. The slow listings and fences had expected a minute.
- After every disk had gone back, a repeat with another value counted as new, as that limit allows.
- The feeds overflowed on long lists, whose events each have the whole list. Those now have a prefix of their own.

The forgeries found one gap: an early expiry passed if any write of a TTL was in doubt. The records of `overlaps-ext4` and `upgrade` showed that, and the first was judged again after the fix. Most later runs left the forgeries out, to save time.
