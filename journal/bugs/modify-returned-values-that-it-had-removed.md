# Modify returned values that it had removed

**Found by** an independent tester of the clients (a model).

**How it showed.** After `delete(s.Tags, name)`, the session that `Modify` returned still had that tag's `MoreTags`.

**Cause.** The write removed the whole tag, and the result was not told.

**Fix.** It drops them from the result too.

**Cost.** None.

**Test.** `client.TestRandomCallsAgreeWithAPlainModel`.
