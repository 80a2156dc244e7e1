# Pinning formats and behaviour
<!-- topic: finding what is wrong -->

[Restructuring the voter](voter-structure.md) had to change nothing that a peer, a disk or a client can see. So both were first recorded, in a form that a test can compare.

## Formats
Most peer messages are JSON with Go's field names, so a rename would have changed the wire unnoticed. The golden test names no message type but Raft's. It asks the parser
what each kind's number means, fills every field by reflection, and compares the encoding. A new field or kind is therefore covered without anyone remembering it.
Samples written by `47451f2`, including five whole data directories, show that old bytes are still read.

## Traces
The simulator's narration has log texts in it, so it cannot be compared across a rewording. `tools/traces` hashes what a voter can be seen to do instead: messages,
system calls, written bytes and answers, with their times. Any difference in timing or in the use of randomness changes all that follows it. The price is that
harmless changes, such as drawing two random numbers in the other order, count as differences too. A seed takes about a quarter of a second of one core.
