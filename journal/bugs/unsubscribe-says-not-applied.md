# `Unsubscribe` said "not applied", and had discarded events

**Found by** the outside review of `6876a3c`.

**How it showed.** With one group of two down, `Unsubscribe` returned `ErrUnavailable`, but had removed the consumer and its unread events from the other. `Subscribe` had the same fault.

**Cause.** Both returned the first error, whatever the other groups had done.

**Fix.** If any group may have applied the write, an error is `ErrUnknown`, and no longer matches `ErrUnavailable`. It still names the group, and matches a loss or the context's error.

**Cost.** None.

**Test.** `client.TestAWriteThatOnlySomeGroupsHaveAppliedIsNotCalledUnapplied`.

**A second reader** read the change and found no gap. The original case no longer shows.
