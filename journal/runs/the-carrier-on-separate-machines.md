# The carrier on separate machines

## The question
Do [eight groups](../eight-groups.md) carry the whole carrier on at most 21 servers, calm and through its faults? That is 850,000 commands a second of the standard load with JSON values, nine million sessions, 200 clients and TLS.
No call may fail but in a power cut, and write p99 should be within twice that of servers that only answer.

One machine cannot say. Its 32 cores and one disk were full, and its only run at full size fell behind after 20 s, which may be the machine's fault or the store's. Nor can it lose a zone, or its power.
