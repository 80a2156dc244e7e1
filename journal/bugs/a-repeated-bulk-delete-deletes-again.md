# A repeated bulk delete in Nudsf deleted later writes

**Found by** reading, and confirmed with `curl`: a bulk delete, a PUT that got 201, and the same delete with the same idempotency key removed the new record.

**Cause.** Bulk deletes of records and timers ignored the key, though the page promises that a repeat takes effect at most once.

**Fix.** After its search, each copy proposes a random number under the request's ID, and only the first deletes. Another gets 204 if nothing matches, and otherwise 403, since the OpenAPI files list no 409 here. So a delete that was cut short is finished under a new key.
An ID on each record's deletion would let a repeat finish it. But that would still delete a later record of another name, and the list of matches is too long to remember.

One repeat on a crowded core got 504. The likely cause, which was not confirmed, is that the Go client reports a reused ID as `ErrUnknown` after a try with no reply. A proposal cannot take effect, so that now counts as a refusal too.

**Test.** `TestARepeatedBulkDeleteSparesLaterWrites`.
