# No condition by date holds

`TestRecordsAndTheirConditions` required 304 for a record's own `Last-Modified`, and `TestAWriteObeysIfUnmodifiedSince` required a DELETE with it to succeed. That [was the bug](../bugs/conditions-by-date-miss-a-write.md).
Each of those two steps now gives the ETag beside a date, and requires the same status. The other steps remain, and `TestNoDateHidesALaterWrite` checks dates alone.

A second reader (a model) found them as strict. The ETag must now win over a date that contradicts it.
