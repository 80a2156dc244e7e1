# A lookup misses a value that was given as a plain tag

**Found by** a reviewer (a model), by reading. It is still open.

**How it showed.** One writer gave a value with `LOOKUP` and another with `TAG`, and `ByLookup` found one session of the two.

**Cause.** A lookup asks only the value's group, which hears nothing of a plain tag in another.

**What failed.** Two fixes were built, and undone.

- A leader refused `TAG` for a name that it had seen in a lookup. That stopped the test's case. With the two writes in the other order, the lookup still gave one session of two. Nor could it cover a group that has yet to see the name.
- `ByLookup` asked every group. Nudsf's tests of lookups passed with that, but it is `Equal` under another name. It takes away the two reads that a lookup promises, and every Nudsf notice would wait for every group. `LOOKUP.KEYS` would stay wrong.

**What a fix needs.** The value's group is the same whether or not another group took a plain tag. So a fix that asks one group must declare the lookups' names to all groups before their first use, and convert the sessions that exist. That would refuse every released program's lookups until an operator had declared them. Nudsf does declare its own, and is not affected.

**Test.** `TestOpenBugALookupMissesAValueThatWasGivenAsATag`.
