# A fork goes unnoticed if one side has since had elections and a roll call

**Found by** the outside review of `6876a3c`.

**How it showed.** Five disks and their copies each held a roll call, and both sides saved writes. One side then changed its leader three times, and had a power cut.
When they met, the other side was merely fenced. Its writes were gone, and nothing latched.

**Cause.** `Roster.Lacks` compared the older era's last entry with the next founding, by term and index. That assumes that the newer log had passed through the older era.

**Fix.** An era that has committed anything, and that falls between two of a log's foundings, is not part of that log. That is a fork, whatever the terms are.

**Cost.** None. A roster keeps its last 64 foundings, so beyond those only terms and indexes can be compared.

**Test.** `TestAForkIsNoticedThoughOneSideHasSinceOvertakenTheOther`.

**A second reader** reran the case that first showed it and 1,500 more random seeds, and read the fix for twins. None was found.
