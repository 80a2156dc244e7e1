# A recover in mid-upgrade forked a group

**Found by** an independent tester of suspected losses (a model), at `85a9e87a`.

**How it showed.** Three voters of a group with no records yet were cut off. The operator ran `migrate --without 0` and `recover --group 0`, which asked for no `--dead`. Both sides confirmed writes.

**Cause.** A plan never named a data group's voters, since witnesses fence them. Voters that have not been enrolled need no receipts.

**Fix.** Such a group's unseen voters must be named in `--dead`, as a witness's are. So must a whole group of which no log and no record is left, since nothing shows that it was enrolled.

**Cost.** After the loss of all of a group's disks and records, `recover` needs `--dead gN`.

**Test.** `TestVotersThatNoWitnessFencesMustBeNamedAsDead`.
