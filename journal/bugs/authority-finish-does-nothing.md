# `rotate authority finish` reported success from a second folder, and did nothing

**Found by** the outside review of `6876a3c`.

**How it showed.** The command said that only the new authority was trusted, and every host still trusted both.

**Cause.** It took a folder with no `next-authority.pem` to mean that no rotation was under way.

**Fix.** It goes by the bundle's `ca.pem`. It finishes in any folder that has the new authority's key, and fails in others. `status` tells of an unfinished rotation.

**Cost.** None that we know of.

**Test.** `TestTheAuthorityIsFinishedFromASecondFolderOrNotAtAll`.

**A second reader** ran the first reproduction again, and it no longer showed.
