# Raft's messages, coded by hand
<!-- topic: speed -->

**Chosen:** the same protobuf bytes, written and read without the library. Older builds see no difference.

A round has eight messages, and the library takes 14 allocations and some reflection for each. In small groups that was about 5% of the CPU.

| to write and read an append of 500 bytes, three runs on a crowded machine | µs | allocations |
|---|--:|--:|
| the library | 1.7 to 1.9 | 14 |
| by hand | 1.0 to 1.1 | 4 |

That is `go test ./internal/protocol/message -bench Rafts`. It saves about 6 µs of a round's 1,360, and somewhat more where the caches are cold. So it is a small gain.
A test fills every field that the library knows of, so a new one in Raft is noticed, and a fuzzer holds the reader to the library's.
A generated codec would have to live in Raft's own package.
