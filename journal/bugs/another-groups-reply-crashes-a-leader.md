# One voter's credentials crash the leaders of other groups

**Found by** the outside review of `6876a3c`.

**How it showed.** A review said that its own group was at its own address, and answered the other groups' sweepers with `*9223372036854775807`. Each leader that asked died, and then its successor.

**Cause.** The sweeper uses go-redis, which allocates whatever length a reply states.

**Fix.** The sweeper's connections check each reply before go-redis sees it: only RESP2, four levels deep, and 4 MiB for one pipeline. Recovering from the panic would not do, since a length of some gigabytes is a fatal error.

**Cost.** go-redis no longer tests an idle connection without TLS before it reuses it, so a sweep may fail once after a leader restarts.

**Tests.** `TestNoReplyFromAnotherGroupCanCrashASweeper` and `TestHonestRepliesPassTheGuardHoweverTheyAreCut`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
