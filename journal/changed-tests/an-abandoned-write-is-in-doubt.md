# An abandoned write is in doubt

At `8061fab3`, the secured fleet of seed 9501 broke "ONCE applies a write to a hash or list once" twice. One list had one element more than its writer expected, and one count was one higher.

The audit had abandoned that fleet just before, when its `status` ended at 102.3 s, and both reads were at 103.5 s. In an abandoned fleet a client stops repeating. Its write was then in doubt, but its last read was compared with the state before it.
The record does not keep those two writes' replies, so this is by reading, and by the times.

That last read must now show the state before the write, or after exactly one application of it. Nothing changes until a fleet is abandoned, by when the run has failed.

**Second reader: as strict.** The second state is allowed only after a write with no final reply, and a write that was applied twice still fails.
