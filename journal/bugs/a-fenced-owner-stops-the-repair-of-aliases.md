# A fenced owner or a full group stopped the repair of aliases

**Found by** an independent tester of backups (a model).

**How it showed.** `recover` ended with "the repair has made no progress", and the group stayed closed to aliases. The full group was known from reading.

**Cause.** The repair takes an alias from a session by an ordinary update, which an owner's fence or a lack of room refused. It took `FENCED` for a handover, and tried for ever.

**Fix.** The repair's update passes the fence from feature level 6, and needs no room if it adds nothing. Below that level the repair fails with the session's name.

**Test.** `frontend.TestNeitherAFenceNorALackOfRoomKeepsTheRepairFromAnAlias`.
