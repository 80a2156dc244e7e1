# A repeated grow wrote no join file

**Found by** reading, beside [another bug of repeats](a-finished-command-refuses-its-repeat.md).

**How it showed.** A grow onto a new host is killed just after it has written `fleet.toml`. Its repeat finds no group to add, so it wrote no join file, and the host could not start until `muster host add` had written one.

**Fix.** While some group has yet to be formed, a repeat writes the missing join files of the hosts that run no earlier group. A folder that cannot write them says so, and goes on.

**Test.** `fleet.TestOnlyTheNewHostOfAnInterruptedGrowIsUninvited` covers the choice of hosts. The command itself was tried once with real processes, from a folder in that state: it wrote the file, and the grow ended with every session. No committed test covers that call.
