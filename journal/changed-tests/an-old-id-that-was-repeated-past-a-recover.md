# An old ID that was repeated past a recover

The scenario `sites` of `tools/promises` excused `ErrTooLate` by the time of the reply: until the groups served after `site lose`. But an ID that is too late stays so, and the load may repeat one for 8 s. That [raised false alarms](../runs/the-outside-check-of-sites-and-overload.md).

It now goes by the ID's date, which must be before `recover` returned. Its faults, load, timing and seeds are the same.

| `ErrTooLate` for | before | now |
|---|---|---|
| an ID from before that return, repeated after `site lose` | a breach | allowed, as [documented](../../docs/reference/commands.md#writing-exactly-once) |
| an ID from between that return and the end of `site lose` | allowed | a breach, since `recover` waits until new IDs are accepted |
| a call with no dated ID, during the recovery | allowed | a breach |

`TestOnlyAnIDFromBeforeARecoversReturnIsExcused` shows the rule.

A second reader (a model) agreed, by reading, that the old check was wrong. The new one is more lenient only for the first row, and stricter for the others.
