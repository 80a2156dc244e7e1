# Faults and an upgrade at level 7

A model that wrote none of the changes did this, on three cores of a crowded machine. So its times say nothing about speed. No saved write was lost on real processes, and no answer was wrong.

## The outside check, with seed 251814970

| build | scenario | size | calls | breaches |
|---|---|---|---|---|
| `c9590c83` | `pause-40s` | 2 groups; one leader with 5,000 writes in flight | 39,993 | 0 |
| | `pause-40s-three-leaders` | 3 groups; 5,000 sessions in flight at each | 119,483 | 0 |
| | `drain` | 8 groups; three times 6 of 40 voters, half of them raced by copies | 38,513 | 0 |
| | `upgrade` | 3 groups of `edbca18c`: upgrade, rollback, upgrade, `--finish`. Commands are killed | 302,608 | 0 |
| | `upgrade-mixed` | 3 groups; 20 faults among both builds, and across `--finish` | 132,112 | 0 |
| | `witnessed-copies`, `overlaps-disks`, `witness-disks-ext4`, `cloned-hosts` | 37 faults | 155,983 | 0 |
| `7786d192` | `witnesses`, `lose-five-backups` | 10 faults. The second's loss is confirmed by `recover` | 34,699 | 0 |
| | `crashes`, `freezes`, `attempt-at-a-cut-off-leader` | 23 faults | 209,771 | 0 |
| | `disks` | 15 faults | 182,860 | **2** |

Both breaches came from one fault: five voters were killed, and started at new addresses, with no voter of the fleet at the old ones. The group latched, which breaks promise 4, so the Go client did not find it. That is [a known issue](../../docs/limits.md#three-voters-at-new-addresses), and nothing was lost.

All but `pause-40s` and `drain` had a half or a third of their usual load, and shorter storms.

`muster drill drain --groups 20 --seed 251814971` at `4609d024` rescheduled 17 of 110 voters three times, five of them raced by a copy. Promises 1 to 4 held for 30,686 saved writes, and 5 was not tested. The longest gap in a group's writes was 32.6 s, and new clients waited up to 49 s for one group. The cores were overloaded, but that was not shown to be the cause.

## Can a sound log be called damaged?

One group and one witness served a checked load. Twelve times all ten were killed, and started on `edbca18c`, a mix, or `c9590c83` in turn. They came back unaided each time, with all 3,370 saved writes.

| a witness's directory | scans | damaged |
|---|---|---|
| live, after a kill, copied while frozen, or copied live in name order | 60 each | 0 |
| copied live by `cp -r` | 60 | 4 |
| with the block of its last stamp zeroed | 3 | 3, and the witness latched |

`cp -r` does not copy in name order, so its stamp can be later than its log. Such a copy does lack what its voter acknowledged.

## Reading, and the simulator

- **Shared hosts lost a write.** Of three hosts that ran alone, only the leader stored the split. With its disk empty and the other two restored, the group served again. Another tester took that over.
- **`UNKNOWN`.** No path was found by which a proposed write gets a refusal, or replies change places.
- **Promisers.** All 30 ways for some slots to miss the notices led to a leader within 6 s, on ten seeds each.
- **Claimants.** A process on empty or damaged storage was still seated after a twin had been refused.
- **Fresh seeds.** Five random scenarios ran seeds 251800001 to 251800150. One failed: 251800024 of `TestRandomWithWitnesses`. A `recover` did without a witness, and its era was fenced before its first note. That witness's record then had no grant for the era, so the group latched. A script shows the same at `edbca18c`, and a second `recover` loses nothing. It is a known issue, and the seed still fails.
