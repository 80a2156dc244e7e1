# The audit's repeats through the Go client

The audit [no longer repeats a write after its window for IDs](../bugs/the-audit-repeats-a-forgotten-id.md), where nothing is promised, and judges it as a write in doubt. Its deadlines, load and choices are the same.
Each repeat within the window is made and judged as before: `audit.TestTheAuditRepeatsNoWriteAfterItsWindow` requires a breach from a store that forgets an ID early.
A second reader checked this. The old loop was wrong, since it repeated outside the promise. The window counts from the first call that may have been applied, a write that was certainly refused is still repeated without limit, and one left in doubt must still fit the history. So it is as strict.
