# The recover of a serving group with nothing to lose closes it to aliases

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** A group that owned no hash slot and had no session was recovered while it served. The plan gave no warning of aliases, yet the command closed the group to them, and so used feature level 4.

**Cause.** The plan and the founding asked whether the group may lose writes. The recover of a serving group did not.

**Fix.** It asks the same question.

**Cost.** None.

**Test.** `TestTheRecoverOfAServingGroupThatHasNothingClosesNoAliases`.

**Obsolete.** That code went when [the witnesses' records came to say who owns a hash slot](../ownership.md).
