# A write that replaced all the labels of the largest session was too big

**How it showed.** A `Modify` of a 1 MiB value that swapped 32 labels of 1 KiB for 32 tags with names and values of that size got "the command is too big". Each part was within its limit, and nothing was applied.

**Found by** an independent tester, on real processes.

**Cause.** The bound on a command's bytes had room for 32 tags, but not for the names of the labels that the same write removes.

**Fix.** The bound has room for those too.

**Cost.** A voter or a proxy may hold 32 KiB more of one command, which is 3%. A leader of the older build still refuses such a write.

**A second tester** made twenty such writes through a leader of this build with four followers of `6876a3c`. All five were then restarted on that build, and had the last. The test failed without the fix.

**Test.** `client.TestOneModifyCanReplaceEveryPartOfTheLargestSession`.
