# A restore that misread its backup once could never finish

**Found by** an independent tester of backups and recovery (a model).

**How it showed.** One bit changed between the two readings. The restore failed, and every later one found a session too many. The fleet stayed closed.

**Cause.** Sessions were loaded before their file's checksum had been reached.

**Fix.** The first reading keeps a sum of each MiB, and a later one uses no block that differs.

**Cost.** Each reading hashes the file twice.

**Test.** `TestNoSessionThatIsMisreadIsDealt`.
