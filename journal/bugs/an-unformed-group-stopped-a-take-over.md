# An unformed group stopped the first zone's take-over

**Found by** an independent tester (a model). West was lost after a grow had published its new group, and before it had formed it. The confirmed `site lose west` deleted the witnesses' records, and then waited for ever with "group 1 cannot restart until g2 can be asked". No group served.

**Cause.** A group with no record may restart only once the logs of all others without one have been read, since they might have its hash slots. An unformed group has no record, and is never surveyed, since it does not latch.

**Fix.** A take-over does without a group that shows no sign of having served, if the restarting group keeps just what its log has, with no move under way. That log must be attested, or three of the other group's processes must answer. See `rescue/unformed.go`.
To survey the new group was the first idea. That would not help while its hosts have yet to start, and would let a plain `recover` take three wiped disks for a log. That command still asks for `--dead`.

**Cost.** None.

**Test.** `TestATakeOverWaitsForNoGroupThatHasYetToBeFormed`. On a real fleet, west then returned and the grow was finished.
