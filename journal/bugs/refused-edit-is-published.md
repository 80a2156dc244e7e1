# An edit of `fleet.toml` that `apply` had refused was published by the next `resize`

**Found by** the outside review of `6876a3c`.

**How it showed.** A file from before a rebalance was put back, and `resize` published it without a word. After the next power cut, three of a group's voters were not started.

**Cause.** Every command that rewrote the file took the operator's edits along, and only `apply` checked them.

**Fix.** Those commands refuse while the file differs from the published one in more than comments: before they plan, and again as they sign.

**Cost.** An operator who edits a setting must run `muster apply` before a resize.

**Test.** `TestNoCommandPlansFromOrPublishesAnEditThatWasNotApplied`.

**A second reader** ran the first reproduction again, and it no longer showed.
