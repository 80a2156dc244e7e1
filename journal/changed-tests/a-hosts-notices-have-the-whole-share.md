# A host's notices have their whole share

`TestNoticesThatFindNoRoomAreReported` wrote one record of 1 MB six times, and required a loss. That loss was [the bug](../bugs/one-records-notices-fill-their-lane.md), since the host is promised 16 MiB. It now writes 21 times. Its checks are the same.

A second reader (a model) found it as strict: only the number of writes differs, and a loss is still required.
