# Three small changes, read again

A model that wrote none of them checked each.

| change | verdict |
|---|---|
| `6bddf75e`: [the test of a recovered group's level](no-voter-below-level-6.md) stops both groups | As strict. If `recover` ignores the other groups' levels, it fails at its last line. Otherwise it passed three runs of three |
| `973bf518`: the check of a far base goes by the sender of an acknowledgement | As strict, by reading. It counts the same messages, under the era that they name. The referee has already checked that the sender is that process |
| `65bc3702`: [the test of an idle group](an-idle-group-was-not-yet-idle.md) waits 5 s more | Right, by reading. A client repeats a call up to 5 s after its answer, whether or not the load is idle. The idle minute is unchanged, but a leader with no repeat to record now has ten seconds to fall quiet, not five |
