# After the work on crowded machines

A third reviewer, who wrote none of the code, read every change to an existing test, checker, harness, mutant or `.ci/run` from `09afd13` to `bcc115b`.
Where reading left a doubt, it planted the bug that the test is there to catch.

| what | how it had been eased | now |
|---|---|---|
| `rig.Fleet.WithLeader` (`bb504df`, `1c24d9b`) | **Any** failure was forgiven if the leader changed during the step. A planted bug made one read miss a key that existed, and then made the leader hand over. The comparison with Redis passed. | A step is run again only after a refusal, a broken connection, or a difference that an election rightly causes, such as a null from `EXEC`. The planted bug fails the comparison. |
| the expiry feed's checker (`20c11be`) | After a recover, the last acknowledged page could come again even if it had been acknowledged long before. | Only if the recover came between the page's reading and the answer to its acknowledgement. 600 seeds pass. |
| the sweeper's speed test (`79e0ef0`) | A batch was repeated after any error, even if a reservation had vanished at once. | That fails, unless the sweeper's two seconds of grace have passed. |
| `TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut` (`005ef65`) | The second restart used an earlier copy of its directory, in place of the directory itself. | It does both. |
| `PromotePreferred` (`1e6303f`, `1c24d9b`) | These tests no longer show that leadership returns to the preferred voter unaided. With a planted bug that passes over a voter whose name leads elsewhere, `TestClientsAndStatusFindALeaderWhoseNameLeadsElsewhere` passed. | They are unchanged, since waiting needs a quiet machine. The simulator catches that bug, and one that never hands back at all, and both are now mutants. Two drills still wait for it with real processes. |

With each leader made to hand over after 0.3 to 2.7 s, the six tests of package `test` that were tried still passed, and so did two of `test/hostile`.
`TestCostlyWritesCauseACheckpoint` did not. Since `1c24d9b` it needs one leader for all of its 4,000 touches, where it used to ignore their errors.

| changed, and as strict | why |
|---|---|
| the pinned `LogTime` (`297e7a2`) | 2 s is the old default, so the test is what it was. It fails if log time alone is marked. No other test takes a limit from `LogTime`. |
| "judged against answers that are older" (`1cd06a4`) | It makes the same fault in the moved code, and the same test catches it. |
| mutants that were mended (`005ef65`, `1614208`, `c7463d0`, `e51352b` and others) | Each still makes the fault that it names, and none was removed. Nine were run again, and were caught. |
| the last assertion of `TestADiskWithNoRoomToPromiseAsksForSpace` (`12d15e5`) | It was only added, and its mutant is caught. |
| the history check (`3d889d5`) | The check was wrong. A write that outlived its ID already counted as unanswered, and is now treated like any other such write. No answered call is affected. Like any unanswered create, it may now follow an expiry at any time, so there only the feed's check would notice an early one. |
| `coalesce` (`7dc664f`) | Half of the turns still pause, for the same 100 to 200 µs. But the client's own tests now seldom reach the rate at which it pauses. |
| the loop's unread input (`4ece271`), and the mass expiry (`040c97d`) | Each fails with its bug planted. |
| the C example (`df8b9fc`) | A wrong version fails any run, and only a run without the fault is repeated. A broken connection no longer counts as the lost reply. |
| refusals after a restore (`bb504df`) | The write is repeated with one ID, so a success cannot hide. |
| the client's scripts (`4f09c8c`), and the reservation used ahead (`79e0ef0`) | The tests were wrong to hold only one attempt, and to outlast the sweeper's grace. The assertions are the same. |
| the audit (`ef32f94`) | Every exemption is for the new sparse fleet, or for the new creates that end in `UNKNOWN`. The other fleets keep their seeds, rates, faults and checks. |
| `MayPanicWith` (`1bfbbd2`) | Only a new test sets it, and only for the first release. |
| `.ci/run` (`9553fe2`, `da80ea4`) | The same tests run, fewer at a time, and a package may take 30 minutes instead of 10. `test/hostile` always skipped under the race detector. |
| the referee (`20c11be`), the adversary (`dd0f0d3`), the decoder's fuzz test (`42ae067`), the golden move (`493f4cb`) | A new counter, two moves of unchanged code, and a new item. |

The reviewer wrote the repairs in the first table (`e9c4bba`, `f4c38b0`), so someone else read them, with every caller of `WithLeader`. Each is at least as strict as before, and none changes a limit, a workload or a seed, other than to add a case.
Every caller still passes on the refusal or the connection's error that an election causes, so none has come to need a quiet machine. That was checked only by reading.
