# Users' accounts, and waiting for a handshake token

- `loop.TestAFloodIsTurnedAwayAndNobodyElse` and `loop.TestThoseWhoShowACredentialAreNeverTurnedAway` were rewritten for a limiter that waits, on a fake clock. Their floods and their bounds are the same.
- The fake socket of `frontend`'s tests now offers input from inside `Resume`, as the real one does. No assertion changed.
- `test/hostile` writes its floods through a buffer, so that thousands of connections can share one copy. A lone attack's commands and seeds are the same.
