# Each promise's latest verdict

These are the verdicts of independent testers (models), from their records of clients' calls under faults. The numbers are those of [the promises](../../tools/promises/PROMISES.md).
A verdict is for the commit named, so a later fix does not change it. [The known issues](../../docs/known-issues.md) break further promises, by triggers that these records lack.

The run at `6fe2665f` had nine records, with 519,287 calls and 319 faults and moves. It included wrong and stopped clocks, and witnesses that were slow, full or rebuilt.
At `a2d44064` three testers took the core, the clients and the operator's tools. The core's 13 records had 1,574,518 calls, and 1,377 entries for faults and moves. The operator's tools were judged by dumps and a light load, with no check of linearizability.

A script merged these model-labelled verdicts. Of one commit's, "broken" outranks "held", and that outranks "held in part", which means that the tester left some of the promise untried. A newer "unchecked" replaces nothing.
Of the 419 promises, 229 held, 87 held in part, 35 were broken, and 68 are unchecked.

| verdict | at | promises | remark |
|---|---|---|---|
| broken | `a2d44064` | 1, 49, 141, 175 | one or two fast clocks deleted sessions early. Fixed since |
| broken | `a2d44064` | 28, 201, 203, 219 | stale records made `recover` choose a lagging disk. Fixed since |
| broken | `a2d44064` | 207, 407 | an interrupted `recover` deleted the sessions that it was moving. Fixed since |
| broken | `a2d44064` | 57, 61, 117, 234 | a restarting voter skipped the checks of IDs and room. Fixed since |
| broken | `a2d44064` | 310 | that skipped check of room, and pipelined handovers, which are still open |
| broken | `a2d44064` | 69 | the Go client hid a lost fence, and a loss in a pipeline. Fixed since only in part |
| broken | `a2d44064` | 161, 302 | Nudsf loses notices. Open |
| broken | `a2d44064` | 305 | Nudsf refuses a `PUT` that is within the limits. Open |
| broken | `a2d44064` | 13, 112, 294 | stock clients stayed with a leader that was cut off with one follower. Fixed since for node-redis, but not for phpredis or redis-py |
| broken | `a2d44064` | 65, 291 | a dead group stalled healthy ones in the proxy. Fixed since |
| broken | `a2d44064` | 71, 79 | eight dead groups stopped a take-over in the others. Fixed since |
| broken | `a2d44064` | 145, 379, 419 | the commands for sites waited for an unformed group, and (419) a slow move left listings stale. Fixed since, for those triggers |
| broken | `a2d44064` | 342 | `apply` skipped an operator's key. Fixed since |
| broken | `a2d44064` | 146 | only as worded: a dark zone needs `recover` |
| broken | `a2d44064` | 238 | only as worded: a resent transaction that read and wrote nothing gets `NOTFOUND` |
| broken | `6fe2665f` | 114, 236 | clocks that were briefly ahead refuse dated IDs later |
| broken | `6fe2665f` | 120 | a wrong error of the Go client |
| held | `a2d44064` | 2-3, 9, 11-12, 14, 23, 27, 29, 121 | broken at `6fe2665f` by triggers that were not rerun: three restored or cloned hosts that carry witnesses too |
| held | `a2d44064` | 4, 34 | broken at `6fe2665f` by triggers that were not rerun: voters at new addresses, a witness that lacks a slot, and a dark host |
| held | `a2d44064` | 5-6, 10, 16-22, 24-26, 30-33, 35-48, 50-56, 58-60, 63-64, 70, 75, 78, 80-85, 88, 91-94, 102-105, 107, 109, 111, 113, 115-116, 119, 122-125, 129, 133-140, 142-144, 147, 150-151, 153, 159, 162-170, 176, 179, 181-186, 189-192, 196-200, 202, 204-206, 208, 213-217, 220-222, 224-231, 233, 237, 239-241, 246-250, 252-257, 259, 265-267, 269-271, 276, 278-280, 282-283, 285, 288-290, 292, 295-296, 298-301, 303, 306-307, 312-313, 322-324, 340-341, 343, 347, 349, 352, 355, 366, 369, 376, 380 | some only once |
| held | `6fe2665f` | 66-67, 72-74, 77, 272, 281, 354, 411 | some only in part, or once |
| held | `85a9e87a` | 7, 15, 68, 96, 98, 118, 218, 235, 260-262, 268 |  |
| held in part | `a2d44064` | 62, 76, 86-87, 89-90, 97, 100-101, 106, 108, 110, 126-128, 149, 152, 154-158, 160, 187, 193-194, 209-212, 223, 232, 243-245, 251, 258, 264, 273-275, 277, 286-287, 293, 297, 304, 308-309, 311, 314, 316, 319, 321, 325-326, 329, 335-336, 344-346, 348, 350, 353, 356-362, 365, 367-368, 370, 372, 375, 377-378, 382, 391-392, 408-409, 415 |  |
| held in part | `a2d44064` | 284 | with no `Undecodable`, `Consume` returns `ErrUndecodable`, where the promise says that it skips the value |
| unchecked |  | 8, 177, 180, 318 | it needs far more machines |
| unchecked |  | 95, 99, 130-132, 178, 188, 195, 242, 263, 315, 317, 320, 327-328, 330-334, 337-339, 351, 363-364, 371, 373-374, 381, 393-406, 410, 412-414, 416-418 | no record has exercised it yet |
| unchecked |  | 148, 171-174, 383-390 | `939c3e24` was not run |
