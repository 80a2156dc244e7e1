# Commands overtook a hung-up program's in six more ways

**Found by** [a second reading](../runs/a-second-reading-of-three-late-fixes.md), which had the first three, and then by going through the proxy's table of commands.

**How it showed.** A program hangs up, connects again and goes on. No acknowledged write was lost, but the order was not one Redis server's.

| the hung-up program had sent | what did not wait |
|---|---|
| a `SESSION.ATOMIC` whose keys share a hash slot only with their prefix | a command on an alias that it reserves |
| a fence, a take-over, a subscription or `POOL.READY` | any command |
| any write | any of those |
| a write, and then a listing or many reads, which held its reader up | any command: the write had a job, so the will lacked it, and it was no orphan until the reader ended |
| a write that adds an alias by its token | a look-up, which found no session and so no key to wait for |
| a write that frees an alias | a write that reserves it, which got `TAKEN` |

**Cause.** A job, a will and a write that runs alone each worked out for itself where a command takes effect.

**Fix.** `reachOf` says that for all three, from the words with their prefix. A command waits for the orphans and wills within its reach, and a will is the sum of its writes' reaches. The writes that have jobs become orphans when the will is made.
Only the fleet knows which session holds an alias. So while there are any orphans, a command on one first asks, and waits there too.

| option | why not |
|---|---|
| Have every write that runs alone reach every hash slot | One dead group would stop `POOL.READY` and every consumer. An acknowledgement reaches none: if it is overtaken, its page comes again, as after any hang-up |
| Repeat a write that got `TAKEN` | It needs the same wait, and a look-up that finds nothing has no key |
| Let a hung-up program's own commands wait for an alias's holder | They may be that orphan, or be ahead of it, and would wait until their time ran out. So those alone can still overtake a third program's write, as if they had come first |

**Cost.** If a program hangs up on a fence while a group is down, the whole proxy waits for that fence, for up to `--timeout`. While there are orphans, a write that reserves an alias takes one more round.

**Tests.** `TestAWillParsesAWriteWithItsDatabasesPrefix`, and the six that follow it.
