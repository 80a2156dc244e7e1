# A stand-in could outgrow its cgroup

**Found by** reading the code.

**How it showed.** `site lose` seats no stand-in on a machine that lacks memory, but went by the machine's. Under a unit's or a container's limit, the kernel could then kill the voters that the host already had.

**Fix.** A process that stands by reports the lesser of the machine's free memory and what its cgroup has left.

**Test.** `TestNoMoreMemoryIsAvailableThanTheCgroupHasLeft`. No real cgroup was tried.
