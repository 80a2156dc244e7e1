# The audit's repeats, and its fault beside a silent group

The Go client [now keeps a program's own repeat in doubt](../bugs/a-repeat-counts-as-new-after-a-restore.md) after a `recover` that may have lost its ID. So that the audit still gets an answer to judge, it makes further repeats of such a write through its second client.
That `ErrUnknown` is allowed if a plan was confirmed since the write's first unanswered call began, where it used to be since the present call began. The other causes are still judged by the present call alone.

The main load, and the deletion of a session with an alias, now leave a write in doubt once its window for IDs has ended, as the other calls of the Go client [already did](../bugs/the-audit-repeats-a-forgotten-id.md). A later attempt would be a new write, whose answer says nothing of the first.

The two gaps in [the fault beside a silent group](the-audits-rollbacks-beside-a-silent-group.md) are closed, and both changes only add demands.
Its one write counts as having reached the leader only if that voter said that it led both before and after. And its fleet is no longer marked as losing writes on purpose, so a false `ErrLost`, a fall in the Go client's counters or a question about an alias is a breach there.

A second reader agrees that the last two changes only add demands, and ran that fault, which broke no rule. **The new `ErrUnknown` is an allowance,** of the size that the client's documents now give it: it still needs that error's text and a plan since the write was first in doubt.
A write that is left in doubt is still judged as applied once or never. Only a repeat after the window is no longer made, and nothing was promised of that.
