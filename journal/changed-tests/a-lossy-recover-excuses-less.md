# A lossy recover excuses less

A second reader (a model) found the changes in this table as strict or stricter, except that the audit accepts the documented error for a cursor.

| what changed | why it is as strict |
|---|---|
| The simulator's referee stopped judging at a lossy `recover`. It now writes off only the entries beyond the plan's log. | All other checks go on, among them `two-eras` and `two-owners`. The clients' histories still end there if the run has several groups, and a fleet's destruction of a group still ends the checks of that group's log |
| The audit has a stream of new keys, of which those sent after a `recover` must survive. | It is a new check. The old excuses remain |
| The audit accepts the `ERR` for an outdated cursor, once a `recover` has been confirmed beyond the limits. | That reply is now the documented one. A listing that went on could skip sessions |
| `--dead g1` was an error in `TestRecoverNeedsOnlyThreeSlotsAndNoOtherGroup`. The test now gives `--dead 1`. | The flag [takes groups again](../bugs/a-recover-in-mid-upgrade-forked-a-group.md). The test's own recover still names nobody |
| A simulated fleet's operator refused any plan that named the dead. It now accepts the names of data voters. | It confirms the same plans as before, which named none |

That also left the check of reservations on, which `85a9e87a` ended for good at a lossy recover. Seed 8 of `TestRandomEnrolment` then failed it: a client used the token of a reservation that the plan had given up.
That is what the repair of aliases is for, so the check now rests while the group awaits one. It is still stricter than it was.

The second reader also found an unlisted change **weaker**: after any loss of records, `Fleet.Settle` handed the clients the true map.
It now does so only if a lossy `recover` or a restore has also founded an era. Such a run used to end before that point, so no earlier check is lost.
In those runs nothing checks that a client with an old map finds the owners, whose epochs may have fallen.

A second reader (a model) later found that rest, and the judging of one group's histories and counter across the loss, stricter than ending those checks there.
