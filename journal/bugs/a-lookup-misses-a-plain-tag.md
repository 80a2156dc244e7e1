# A lookup missed a value that was given as a plain tag

**Found by** a reviewer (a model), by reading.

**How it showed.** One writer gave a value with `LOOKUP` and another with `TAG`, and `ByLookup` found one session of the two.

**Cause.** A lookup asks only the value's group, which hears nothing of a plain tag in another.

**What failed.** Two fixes were built, and undone.

- A leader refused `TAG` for a name that it had seen in a lookup. That stopped the test's case. With the two writes in the other order, the lookup still gave one session of two. Nor could it cover a group that has yet to see the name.
- `ByLookup` asked every group. Nudsf's tests of lookups passed with that, but it is `Equal` under another name. It takes away the two reads that a lookup promises, and every Nudsf notice would wait for every group. `LOOKUP.KEYS` would stay wrong.

**Why one group cannot know.** The value's group is the same whether or not another group took a plain tag. So either the reader asks every group, or the writers are bound.

**Not chosen.**

- Declaring the names to all groups would refuse every released program's lookups until an operator had done so.
- Sealing a name in every group at its first lookup needs no operator. But it refuses programs that use one name both ways, and the seals would have to survive moves, restores and lossy recovers.
- A voter could ask the other groups itself. That costs as much as the client's search, and lets one group's keys read the others' tags.
- A reserved form of name, which `TAG` refuses, would have programs rewrite every session to get their speed back.

**Fix.** The reader says which question it asks. `LOOKUP.KEYS ... ONLY` and `ByLookupOnly` ask for what was given as a lookup, in two reads, as Nudsf does. The released forms give every session that has the value.
`ByLookup` is `Equal`, and the proxy searches every group. A voter answers from its index of tags if it has always had every hash slot, and otherwise says `ERR COMMON`, after which the manual has always told clients to search every group.

**Cost.** Released programs ask every group for each lookup, and wait for one that is down, until they add one word. A cluster client that skipped the manual's step for `ERR COMMON` gets that error, which names the word.

**Test.** `TestALookupListsAPlainTagOrSaysThatItCannot`, and steps of `TestASearchNeedsJustItsOwnGroupsAndFailsWithoutOne` and `TestAStockClientSearchesThroughTheProxy`. The earlier tests of two reads, sweeps and repairs now say `ONLY` or `ByLookupOnly`, and are otherwise unchanged.

**A second reader** (a model) found those tests as strict as before: `ByLookupOnly` is the earlier `ByLookup`, and no assertion changed. Its search of every group after any refusal could hide a broken `ONLY`, but `TestASearchNeedsJustItsOwnGroupsAndFailsWithoutOne` would then fail.

## Before the upgrade is finished

**Problem.** The fix first waited for level 7, so that programs had time to add `ONLY` before their lookups grew slower. Until then a voter and the proxy still missed a plain tag.

**Fix.** A voter heeds the tag at every level. A lookup changes no state and its reply is never kept, so builds that answer it differently can share a log.
The proxy cannot tell an older voter's list from a whole one, so without `ONLY` it always searches. It still asks the value's group first, which checks the name and the user's rights.

**Not chosen.** A new word, which older voters refuse, would let the proxy trust a list. It would save one read, and only in a fleet that has always had one group.

**Cost.** That read. And released programs search every group from `upgrade` on, and not from `--finish`. `ByLookupOnly` works with either build, so Go programs can change first. An older voter that is asked directly answers as its own manual says.

**Also found.** In `MULTI`, the only group of a fleet said `ERR COMMON` to every lookup, because a queued call forgot that its group was alone. `TestACommandRepliesInATransactionAsItDoesAlone` showed that once no level hid it.

**Test.** `TestALookupFindsAPlainTagThatAnOlderVoterLeavesOut`, and `TestALookupListsAPlainTagOrSaysThatItCannot` at the first level that has lookups.
