# `muster up` formed a forgotten fleet without asking

**Found by** the second reader (a model) of [the proof about a fleet of which nothing is left](../proofs-of-the-limits.md#a-fleet-of-which-nothing-is-left).

**How it showed.** In a copy of its folder from before the forming, however old, `up` served with no sessions and reported no loss. `muster form` would have needed `--new`.

**Cause.** `up` formed whatever had no trace of a forming, and did not look at the age of the files.

**Fix.** If nothing shows that any data group was formed, and the files are over a day old, `up` says so and waits for `muster form --new`. It keeps the voters running, since that command needs them.
To use `form`'s check unchanged would also have stopped `up` from finishing a grow or a migration of an old fleet.

**Cost.** A first `up` over a day after `init` takes one more command.

**What remains.** Within that day the copy has the same bytes as a folder that `init` has just made, which `up` must form. A second reader (a model) agreed: nothing that `up` can reach differs, and the quickstart promises that it forms such a folder unasked. A shorter time would narrow the case, and not remove it.

**Test.** `TestUpAsksWhetherAFleetWithOldFilesIsNew`, on real processes. It replaces the test of the open bug.
