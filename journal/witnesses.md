# Witnesses: the record, and running them
<!-- topic: the protocol -->

## What was rejected
**A bequest.** A departing voter would commit an entry that lets two sponsors seat its successor, so that a group of three could survive a restart. But the voter can acknowledge a write with the two
silent voters after that entry, and one copied disk then loses it. [bequest.pml](../spec/bequest.pml) finds that in 129 states. Stopping first is safe, but helps in no crash, and still fails calls.
