# Moving a hot hash slot took its target far past `max_store_mib`

**Found by** the outside review of `6876a3c`.

**How it showed.** A hash tag with 24 MiB was planned as "about 4 KiB". The target ended at 48.8 MiB of 32, and answered `OOM`.

**Cause.** The estimate assumed that all hash slots are of one size.

**Fix.** A group's holding gives the bytes of its sessions by hash slot. The check of room and the pace use those, and share only the rest of the store evenly.

**Cost.** A holding has one more number for each hash slot that has a session. A source of an earlier build is estimated as before.

**Test.** `TestAHotHashSlotIsNotMovedToAGroupWithoutRoomForIt`.

**A second reader** ran the first reproduction again, and it no longer showed.
