# Nothing warned of the authority's expiry

**Found by** the outside review of `6876a3c`.

**How it showed.** With seconds left on the authority, `status` listed no problem. Afterwards no voter could start, and the advised `rotate certificates` succeeded and changed nothing.

**Cause.** A voter reported only its own certificate's date.

**Fix.** It reports the earlier of that and its authority's, to `status` and in the metric, and says which it is. `rotate certificates` refuses an expired authority, and names the steps that replace it.

**Cost.** The field `with_authority` in a status, which older builds ignore.

**Test.** `TestStatusWarnsBeforeTheAuthorityExpires`.

**A second reader** ran the first reproduction again, and it no longer showed.
