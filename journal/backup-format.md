# A backup is an export of sessions, read from a follower
<!-- topic: moves and backups -->

A snapshot of the voters' volumes holds seals, rosters and old fences, so it is no backup. `muster backup` exports the sessions instead, and [a restore](backup.md) loads them through the log. These were the choices in taking one, none of which had a rival built.

- **From a follower.** The check behind `/readyz` is a quorum read that any voter can make, so the cut is linearizable without the leader sending a byte.
  The command asks the least preferred follower. The voter's loop only takes a copy-on-write view, as it does for a snapshot.
- **Its own format**, and not a snapshot's. Snapshots hold fences, tokens and replies, and change with the store. A folder in the first format is in `testdata`.
- **Checksums of the stored bytes**, in `sha256sum`'s format, so that a copy can be checked by someone who has neither the key nor Muster.
- **X25519 recipients.** The age library now deprecates them in favour of post-quantum keys. Both are accepted, because Debian's age 1.1.1 has only the former.
- **Not compressed.** Values are opaque, and may be encrypted already.
- **Reservations are not backed up.** They are rebuilt from the aliases that sessions carry, since the two are cut at different instants and may disagree.
  Finding aliases that two sessions carry takes a hash table of all aliases in the command's memory.

## Writes during a backup
At 6c9b456, on one otherwise idle virtual machine with 32 AMD EPYC cores and one disk, which all the voters and the backup's folder shared. Backups were encrypted.

Twenty groups, each with 22,500 sessions of 1 KiB and its 2,125 operations a second. Each step lasted 8 s, in which one backup followed
another. No operation failed, no answer was wrong, and there was no election.

    go run ./tools/measure --fleet 20 backup --duration 8s --max-rates 200,50,5000

| write p50 / p99, ms | run 1 | run 2 | run 3 | one backup takes |
|---|---|---|---|---|
| no backup | 6.6 / 27.3 | 5.3 / 9.3 | 5.6 / 12.7 | |
| `--max-rate 50` | 7.0 / 27.5 | 6.6 / 15.4 | 5.7 / 10.6 | 9.1 s |
| **`--max-rate 200`**, the default | 7.6 / 21.9 | 6.0 / 13.5 | 6.0 / 13.4 | 2.3 to 2.4 s |
| in effect unlimited | 12.4 / 26.1 | 11.8 / 21.9 | 7.9 / 15.9 | 0.9 to 1.5 s |

At the default, p99 stayed under 15 ms in two runs of three. Run 1 missed with no backup at all; its virtual processors waited 13 s for the host's, against 1 to 3 s in the others.
The default adds 0.4 to 1 ms to the median. With no limit the median grows by 2 to 7 ms and every run misses, so the limit stays. These runs are too noisy
to show that 50 is any better than 200, and at 50 MiB/s, 9 million sessions of 1 KiB would take three minutes.
