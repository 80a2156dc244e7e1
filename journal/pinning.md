# Pinning behaviour, formats and the real sync

Restructuring the voter had to change no behaviour, and two mutants had survived every test.

## The real sync
With both syncs in `storage/os.go` made to do nothing, all tests passed: the simulator watches our own file system interface, and killing a
process loses nothing from the page cache. A power cut of a real block device needs root, and `strace` is an outside program, so neither suits a default test.
A seccomp filter needs neither. It makes `fdatasync` or `fsync` fail, and then every call of `storage` that promises durability must fail, and a real group must
answer no write with `OK`. That shows that an acknowledgement depends on the result of the real call. It does not show that a disk honours it.

The other survivor joined two appends and kept the older commit index. No random run turned that into a fork. The referee now checks the rule
itself on every append: a configuration entry travels with the news that the one before it is committed.

## Formats
Most peer messages are JSON with Go's field names, so a rename would have changed the wire unnoticed. The golden test names no message type but Raft's. It asks the parser
what each kind's number means, fills every field by reflection, and compares the encoding. A new field or kind is therefore covered without anyone remembering it.
Samples written by `47451f2`, including five whole data directories, show that old bytes are still read.

## Traces
The simulator's narration has log texts in it, so it cannot be compared across a rewording. `tools/traces` hashes what a voter can be seen to do instead: messages,
system calls, written bytes and answers, with their times. Any difference in timing or in the use of randomness changes all that follows it. The price is that
harmless changes, such as drawing two random numbers in the other order, count as differences too. A seed takes about a quarter of a second of one core.
