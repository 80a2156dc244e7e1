# The audit dates its IDs

Undated IDs are to be refused, `TOOLATE` is new, and a process that may still be seated says `waiting`. No fault's timing, rate or limit has changed for that.

| change | why it is as strict |
|---|---|
| Every ID is dated. The one of 64 bytes is a date and padding | The same writes are repeated at the same times |
| Every `TOOLATE`, also through the Go client, is a breach unless the ID's window has ended, or a `recover` or `restore` was confirmed since five seconds before its date | A new rule, which nothing excuses. It does not ask which group was recovered |
| A finished write's repeat that gets `TOOLATE` within the window is judged like any other wrong reply | As before, only a lossy `recover` of its group, or a known issue, excuses it |
| In the main load, `TOOLATE` after an unanswered attempt leaves the write in doubt. With none, the write goes again with a new ID and value | A write in doubt may have happened once or never, as at the end of its window. A refused value must never be read |
| The clients of aliases, hashes and lists read after `TOOLATE`, and write with a new ID if they find no trace | The documents advise it. They stay in step with the store, so their later checks still bind. The Go client's delete may get `ErrNotFound` only if an earlier ID was left in doubt |
| `ErrUnknown` has one more allowed cause, a `TOOLATE` | That `TOOLATE` is itself judged |
| An empty process beside a healthy leader may say `waiting`, with the leader's grounds, in place of `refused` | It must still be turned down before `replace` is run. The operator still replaces only those that say `refused`, so one that waits must be seated unaided |
| A process that has said `refused` must not serve until some command that can seat one has run | A new rule. In the hosted fleets such commands run so often that it shows little |
| The `ERR` of a group whose aliases await their repair is repeated | It was `TRYAGAIN`, and is judged as that was |

**A second reader** confirmed each row. The rule for `TOOLATE` could be stricter: a `recover` of any group excuses one, even if it lost nothing.
