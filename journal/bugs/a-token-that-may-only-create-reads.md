# A token that might only create read any record

**Found by** an independent tester of the guards (a model).

**How it showed.** Its GET got 403. Its PUT with `If-None-Match: *` and `get-previous=true` changed nothing, and got 412 with the record.

**Cause.** Each operation checked one scope, whatever its reply held.

**Fix.** `get-previous` needs the scope to read that kind of resource, in every operation.

**Cost.** A caller with fine scopes that uses it needs one more. A scope to modify still shows something of a record, as through a patch's `test` or a bulk delete's filter.

**Test.** `udsf.TestGetPreviousNeedsTheScopeToRead`.
