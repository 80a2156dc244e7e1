# `TakeOver` returned nil and left sessions with the old owner

**Found by** an independent tester of the Go client (a model).

**How it showed.** With one of two heirs fenced, it returned 1,000 of 2,000 sessions and no error.

**Cause.** It took every `FENCED` to mean that another survivor had been first. The reference told stock clients the same.

**Fix.** After `FENCED` it reads the session. Fences only grow, so an unchanged one means that the heir was refused, and it returns `ErrFenced`. The reference has the same step.

**Not chosen.** A reply of its own for a fenced heir, which needs a new feature level.

**Cost.** One read for each race that is lost.

**Test.** `TestTakeOverFailsIfAnHeirHasBeenFenced`.
