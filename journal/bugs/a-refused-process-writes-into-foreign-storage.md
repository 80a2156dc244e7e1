# A refused process writes into foreign storage

**Found by** `TestWrongStorageIsRefusedAndLeftAsItWas`, on starved cores.

**How it showed.** A process on another fleet's directory was refused, but replaced the `known-witnesses.json` there. Logs and snapshots were untouched.

**Cause.** The caches of addresses were saved into any directory that was not empty. They are first written after two seconds, so on a quick machine the test's directory had none to replace.

**Fix.** Only a process that has a role in its group saves them.

**Cost.** An address that a process learns while it waits for a roll call is stored only after that.

**Test.** The same, which now waits for the file before it copies the directory.
