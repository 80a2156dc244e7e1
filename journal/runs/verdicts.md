# Each promise's latest verdict

These are the verdicts of independent testers (models), from their records of clients' calls under faults. The numbers are those of [the promises](../../tools/promises/PROMISES.md).
A verdict is for the commit named, so a later fix does not change it. [The known issues](../../docs/known-issues.md) break further promises, by triggers that these records lack.

The run at `6fe2665f` had nine records, with 519,287 calls and 319 faults and moves. It included wrong and stopped clocks, and witnesses that were slow, full or rebuilt.

| verdict | at | promises | remark |
|---|---|---|---|
| broken | `6fe2665f` | 120 | a wrong error of the Go client |
| broken | `6fe2665f` | 114, 236 | clocks that were briefly ahead refuse dated IDs later |
| broken | `6fe2665f` | 238 | only as worded: the repeat of a refused write has another reply |
| broken | `6fe2665f` | 1-3, 9, 11-12, 14, 23, 27, 29, 121, 175 | three restored or cloned hosts that carry witnesses too |
| broken | `6fe2665f` | 4, 34 | voters at new addresses, a witness that lacks a slot, and a dark host |
| broken | `85a9e87a` | 71, 291 | no later record has checked it |
| held | `6fe2665f` | 5-6, 10, 13, 16, 18-22, 24-26, 28, 31-33, 35, 37-41, 43-47, 49-59, 62, 65-67, 70, 72-74, 76-77, 79, 81-82, 84, 86, 103, 111, 113, 115-116, 122-123, 125, 133, 135-144, 153, 155, 176, 179, 181-184, 189, 191, 196, 198-199, 202, 205, 208, 214-217, 220-222, 224-229, 231, 237, 239-240, 247-250, 252, 254-255, 259, 266-267, 269-270, 272-273, 280-281, 287, 290, 354, 411 | some only in part, or once |
| held | `85a9e87a` | 7, 15, 17, 30, 36, 42, 48, 61, 63, 68-69, 75, 83, 85, 87, 89-91, 96, 98, 100, 102, 104-108, 117-118, 126, 134, 157-159, 186, 209, 218, 232, 234-235, 260-262, 268, 370 |  |
| unchecked |  | 8, 180 | it needs far more machines |
| unchecked |  | 60, 64, 78, 80, 88, 92-95, 97, 99, 101, 109-110, 112, 119, 124, 127-132, 145-152, 154, 156, 160-174, 177-178, 185, 187-188, 190, 192-195, 197, 200-201, 203-204, 206-207, 210-213, 219, 223, 230, 233, 241-246, 251, 253, 256-258, 263-265, 271, 274-279, 282-286, 288-289, 292-353, 355-369, 371-410, 412-419 | no record has exercised it yet |
