# With a short window of IDs, a Nudsf repeat was applied twice

**Found by** an independent tester of the connectors (a model).

**How it showed.** With `id_window_seconds = 30`, a PATCH that was repeated after 100 s appended twice.

**Cause.** The gateway promised two minutes, and never looked at the fleet's window.

**Fix.** It refuses a write that has an idempotency-key while the window is shorter, and logs why. A check at its start would miss a later change of the setting.

**Cost.** Such a fleet must lengthen its window, or its callers send no key. The finder's script required one application whatever the replies said, so it was rerun in a form that requires none if both copies are refused.

**Test.** `udsf.TestAKeyedWriteIsRefusedIfTheFleetWouldForgetItsKey`.
