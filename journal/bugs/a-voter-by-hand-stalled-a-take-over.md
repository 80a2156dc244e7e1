# A voter that was started by hand stalled a take-over

**Found by** an independent tester (a model). Release 7 has it too.

**How it showed.** A data voter in the first of two zones had been moved by hand, with its disk, to a host that `fleet.toml` lacks. `site lose` of the second zone deleted the records, and then waited for that voter's dead home.

**Cause.** Once the group's voters have given up their incarnations, none shows a roster. `findHolder` then followed only an heir.

**Fix.** With no roster, it also follows any process that claims the slot while its homes are silent. That only decides whom the command waits for: the plan still judges the disks. Such a process does not excuse a witness's silent home.

**Test.** `TestAVoterByHandCountsWhileItsGroupShowsNoRoster`.
