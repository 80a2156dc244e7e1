# Each promise's latest verdict

These are the verdicts of independent testers (models), from their records of clients' calls under faults. The numbers are those of [the promises](../../tools/promises/PROMISES.md).
A verdict is for the commit named, so a later fix does not change it. [The known issues](../../docs/known-issues.md) break further promises, by triggers that these records lack.

The run at `6fe2665f` had nine records, with 519,287 calls and 319 faults and moves. It included wrong and stopped clocks, and witnesses that were slow, full or rebuilt.
At `a2d44064` three testers took the core, the clients and the operator's tools. The core's 13 records had 1,574,518 calls, and 1,377 entries for faults and moves. The operator's tools were judged by dumps and a light load, with no check of linearizability.
At `385c47fb` three more did the same, with the scripts that `edbca18c` has in `journal/scripts`. The core's 13 records had 1,139,433 calls. The recorder's slow links never took effect, since that machine's kernel lacks `netem`. Assume the same of the earlier records. Two alarms, for 54 and 192, never recurred.
Two testers of the fixes then broke 11, 34, 76, 79, 92, 175 and 407 again, by triggers that have been fixed since. The table has only their verdicts on 302 and 315. A third broke 11 by a trigger that is still open, and 92 by one that has been fixed since.
It also made 11 records of 989,442 calls, at `1f03d86b` and just after. Nine held. One alarm was put down to a reply that the checker lacked, and 13 early timers to a fault that set most clocks ahead. Neither explanation was proved.

A script merged these model-labelled verdicts. Of one commit's, the worst counts, though at `a2d44064` "held" outranked "held in part". That means that some of the promise was untried, or not shown. A newer "unchecked" replaces nothing.
"Fixed since" is a developer's claim, with a test, and no tester's verdict. A reader (a model) gave the reasons for what is unchecked. Only Muster's own tests cover most of that.
Of the 419 promises, 226 held, 98 held in part, 31 were broken, and 64 are unchecked.

| verdict | at | promises | remark |
|---|---|---|---|
| broken | `385c47fb` | 1, 3, 141, 179 | the clock of refused copies deleted live sessions. Fixed since |
| broken | `385c47fb` | 9 | that clock, and the snapshots below |
| broken | `385c47fb` | 175 | that clock, and a `recover` that dropped sessions after opposite moves, or with a witness rebuilt. Fixed since only in part |
| broken | `385c47fb` | 2, 12, 101, 123 | data hosts that went back to snapshots from before their witnesses were parted served old data. That is [a limit](../../docs/limits.md#witnesses-that-go-back-too), and not fixed. `rebalance` and the manual now say to delete those snapshots |
| broken | `385c47fb` | 37 | two slow clocks let a `recover` lower fences. Fixed since |
| broken | `385c47fb` | 11, 34, 73 | a group's restart shut a Go client out, with no wrong reply. Fixed since |
| broken | `385c47fb` | 69 | calls with aliases hid a loss in the Go client. Fixed since |
| broken | `385c47fb` | 76, 79 | a dead group failed a batch's writes to healthy ones. Fixed since |
| broken | `385c47fb` | 92, 111, 407 | a comment's words stayed passwords, an interrupted change of users succeeded, and `status` passed old witnesses. Fixed since |
| broken | `385c47fb` | 402, 419 | a rollback gave old gateways a flag that they refuse, and (419) the changelog was wrong about comments. Fixed since |
| broken | `385c47fb` | 305 | Nudsf refused a `PUT` that was within the limits. Fixed since |
| broken | `385c47fb` | 146 | only as worded: a dark zone needs `recover` |
| broken | `6fe2665f` | 236 | clocks that were briefly ahead refuse dated IDs later |
| broken | `a2d44064` | 61, 117, 234 | a restarting voter skipped the checks of IDs and room. Fixed since |
| broken | `a2d44064` | 310 | a skipped check of room, and pipelined handovers. Fixed since |
| broken | `a2d44064` | 342 | `apply` skipped an operator's key. Fixed since |
| broken | `d8977861` | 302 | a dead callback's parked notices cost a sound one its own. Fixed since |
| held | `385c47fb` | 4 | broken at `6fe2665f` by triggers that were not rerun: voters at new addresses, a witness that lacks a slot, and a dark host |
| held | `385c47fb` | 5-6, 10, 15-22, 24-25, 31-33, 35-36, 38-41, 43-47, 52-53, 55-56, 58-59, 62-63, 66-67, 70, 72, 74-75, 77-78, 81-85, 88, 94, 102-103, 105, 109, 113, 115-116, 122, 124, 133-139, 143-144, 153, 155-160, 162-169, 183-185, 187, 189-190, 193-194, 197-198, 200, 204-206, 208, 212-218, 220-221, 225-229, 231-232, 237, 239, 247-250, 252, 254-255, 269, 272, 276, 278, 280, 282-283, 288-290, 292, 298-301, 303-304, 306, 316, 327, 354, 358, 411 | some only once |
| held | `385c47fb` | 13 | broken at `a2d44064`, by triggers that may not have been rerun: stock clients stayed with a leader that was cut off. Fixed since, but for phpredis in a fleet of one group |
| held | `385c47fb` | 14, 23, 27, 29, 121 | broken at `6fe2665f` by triggers that were not rerun: three restored or cloned hosts that carry witnesses too |
| held | `385c47fb` | 28, 201, 203, 219 | broken at `a2d44064`, by triggers that may not have been rerun: stale records made `recover` choose a lagging disk. Fixed since |
| held | `385c47fb` | 57 | broken at `a2d44064`, by triggers that may not have been rerun: a restarting voter skipped the checks of IDs and room. Fixed since |
| held | `385c47fb` | 65 | broken at `a2d44064`, by triggers that may not have been rerun: a dead group stalled healthy ones in the proxy. Fixed since |
| held | `385c47fb` | 71 | broken at `a2d44064`, by triggers that may not have been rerun: eight dead groups stopped a take-over in the others. Fixed since |
| held | `385c47fb` | 114 | broken at `6fe2665f`, by triggers that may not have been rerun: clocks that were briefly ahead refuse dated IDs later |
| held | `385c47fb` | 120 | broken at `6fe2665f`, by triggers that may not have been rerun: a wrong error of the Go client |
| held | `385c47fb` | 145, 379 | broken at `a2d44064`, by triggers that may not have been rerun: the commands for sites waited for an unformed group, and (419) a slow move left listings stale. Fixed since, for those triggers |
| held | `385c47fb` | 207 | broken at `a2d44064`, by triggers that may not have been rerun: an interrupted `recover` deleted the sessions that it was moving. Fixed since |
| held | `385c47fb` | 238 | broken at `a2d44064`, by triggers that may not have been rerun: only as worded: a resent transaction that read and wrote nothing gets `NOTFOUND` |
| held | `85a9e87a` | 7, 68, 96, 98, 118, 235, 260-262, 268 |  |
| held | `a2d44064` | 26, 30, 42, 48, 60, 64, 91, 93, 119, 125, 129, 147, 150-151, 170, 176, 181-182, 186, 196, 199, 202, 222, 224, 230, 233, 240-241, 246, 253, 256-257, 265-266, 271, 279, 285, 296, 307, 312-313, 322-324, 340-341, 343, 349, 376, 380 | some only once |
| held in part | `385c47fb` | 49 | broken at `a2d44064`, by triggers that may not have been rerun: one or two fast clocks deleted sessions early. Fixed since |
| held in part | `385c47fb` | 50-51, 54, 80, 86-87, 104, 106-107, 110, 140, 142, 191-192, 195, 259, 267, 270, 274, 277, 281, 286-287, 293, 295, 347, 352-353, 355-356, 366-370, 372, 377-378, 382, 392 |  |
| held in part | `385c47fb` | 112, 294 | broken at `a2d44064`, by triggers that may not have been rerun: stock clients stayed with a leader that was cut off. Fixed since, but for phpredis in a fleet of one group |
| held in part | `385c47fb` | 161 | broken at `a2d44064`, by triggers that may not have been rerun: Nudsf lost notices. Fixed since |
| held in part | `385c47fb` | 291 | broken at `a2d44064`, by triggers that may not have been rerun: a dead group stalled healthy ones in the proxy. Fixed since |
| held in part | `a2d44064` | 89-90, 97, 100, 108, 126-128, 149, 152, 154, 209-211, 223, 243-245, 251, 258, 264, 273, 275, 297, 308-309, 311, 314, 319, 321, 325-326, 329, 335-336, 344-346, 348, 350, 357, 359-362, 365, 375, 391, 408-409, 415 |  |
| held in part | `a2d44064` | 284 | with no `Undecodable`, `Consume` returns `ErrUndecodable`, where the promise says that it skips the value |
| held in part | `d8977861` | 315 | for voters that share a cgroup |
| unchecked |  | 8, 177, 180, 318 | it needs far more machines |
| unchecked |  | 95, 99, 130-131, 320, 328, 330-334, 337-339 | it takes a hostile client or stolen keys, and these testers acted as users |
| unchecked |  | 132, 188, 363-364, 371 | it takes a staged race or damage, which no record had |
| unchecked |  | 148, 171-174, 373, 383-390 | it needs `939c3e24` or an earlier release, and the testers upgraded only from `85a9e87a` |
| unchecked |  | 178, 416 | it is about the voters' logs, which no checker read |
| unchecked |  | 242, 263, 317 | it takes overload or a limit on memory, which no record reached |
| unchecked |  | 351, 410 | it takes certificates near their end, which no record had |
| unchecked |  | 374, 381, 417-418 | no tester's checker has a check for it |
| unchecked |  | 393-401, 403-406 | it needs a Kubernetes cluster, which no tester ran |
| unchecked |  | 412-414 | it needs Prometheus, which these testers did not run |
