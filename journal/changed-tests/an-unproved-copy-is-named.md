# An unproved copy is named

Three tests required that a file win unasked after the records had moved on to a later era, and no log linked the two. A trial's file looks the same there, so they required [the bug](../bugs/a-fork-with-a-higher-term-won-a-salvage.md#unproved-is-never-chosen-unasked).

- `TestOfTwoSavedLogsOnlyOneThatContainsTheOtherWinsUnasked` is now `TestOfTwoSavedLogsOnlyOneThatContainsTheOtherDisplacesIt`.
- `TestASavedLogGoesBeforeTheParcelOfASourceThatWasRecoveredOnLess`, with empty disks.
- `TestARollbackAcrossAShrinkKeepsTheRetiredGroupsSessionsAndAHealthyGroupsLaterWrites`, which now runs the printed command.

Each now requires that the plan offer that file and no other, and names it. The faults, seeds and checks of the sessions are as before.

A second reader (a model) found them as strict: each still checks the same sessions, and now also checks what the plan offers.
