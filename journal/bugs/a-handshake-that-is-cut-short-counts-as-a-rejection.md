# A handshake that is cut short counts as a rejected peer

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** On a starved machine, voters warned 158 times that they had rejected a peer, and that every voter needs its own certificate. The error was `unexpected EOF`: the peers had only given up.

**Cause.** A connection that ended between two records was excused, and one that ended inside a record or a hello was not.

**Fix.** Both are excused. The same run had three warnings of `bad record MAC` from a peer that was shutting down. Those still count, and their cause was not looked for.

**Cost.** None.

**Test.** `TestAHandshakeThatIsCutShortIsNoRejection`.

**A second reader** saw the test fail without the fix.
