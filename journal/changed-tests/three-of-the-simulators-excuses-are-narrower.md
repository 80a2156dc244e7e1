# Three of the simulator's excuses are narrower

No fault, limit or check was removed, and every seed runs as before until a check fails or an operator steps in.

- A roll call with three unsound slots ended the judging of clients. They are now judged to the end if it is automatic, and the group has two neighbours whose holders have not been restored, since every answered write then has a mark.
- When any group of a fleet was destroyed, the referee of the first group stopped too, since it also judged the clients. Only the clients' checks and the destroyed group's referee stop now.
- A fault of one holder excused the marks that every holder owed to a survey, and the restore of one excused all that were stored. Each now excuses only that holder's.

The mutant in which an uncommitted install deletes a source's copy now breaks the rule that replaced its own. Its test is unchanged.

A second reader checked the three excuses by reading, and found each narrower. Every check that moved from the referee to the clients has the same condition, and is suspended in no case in which it was not before.
