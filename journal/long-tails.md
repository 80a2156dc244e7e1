# Long tails
<!-- topic: speed -->

**Chosen:** a note's tail may have 256 KiB, not 64, while a witness would be sent under 40 MiB a second. Above that, a large round still waits for its commit and then for a receipt, since that is quicker.

## The problem

A round that fits in no tail is noted as the base once it has committed. That adds a witness's whole round to its clients' wait, just at the peak.
[Compression](compression.md) removed most of that for JSON, since five times as many writes now fit.

## Why the entry must be in the note

A note that only named the entry could overlap the commit for nothing. But take a power cut, after which no log has an entry that the record names. In one run it was never committed, and the group must restart by itself.
In the other it was answered, and the disks have been restored. The bytes are the same, so one of two promises breaks. A note must therefore bring the entry, or follow its commit.
Bringing it costs the witness a copy for each slot, on one loop that all its groups share.

### A second reading

**The proof holds,** and it shows a little more than it says. When a client is answered, the witness's disks must either have the entry, or have been written after three voters had synced it. These ways round it were tried:

| a note that only names the entry, and | fails because |
|---|---|
| is sent once the leader has synced it, or any two voters | Those two may stay dark. The other three must restart by themselves, and look just like three that were restored |
| is confirmed after the commit, in the witness's memory alone | The power cut erases the confirmation, which leaves the same bytes again |
| has the founder skip a named entry that no log has | That is the second run, and an answered write is lost unnoticed |
| brings each of the witness's voters only a part of an erasure code | Four have synced, one of them may be absent, and two unsound. So any one must have it all. Thirds would do if all six had to sync, but then one slow voter stalls every group |
| has the witness drop the entry from its log once the base has passed it | That saves room, but it has been sent and synced by then |

So the second wait can only be avoided by bringing the entry, and what is left to decide is when that pays.

## The runs

These are write p50/p99 in ms, on an idle 32-core machine, in turn, for 4 s each. The host stole under 0.4 cores, and no call failed.

| row | the fleet logs, MB/s (calculated) | 64 KiB | 256 KiB | servers' µs a command |
|---|--:|---|---|---|
| `peak`, JSON | 18 | 15.8/27, 13.4/26, 12.0/21 | **12.5**/44, **10.9/21, 9.5/16** | 12 to 13, then 15 to 16 |
| `half`, JSON | 26 | **10.0/17, 8.9/15, 9.3/16** | 10.4/18, 9.2/16, 9.8/17 | 21 to 22 in both |
| `half`, noise | 136 | **15.3/24, 13.8/22, 13.4/20** | 25.1/49, 17.9/32, 16.5/31 | 19 to 22, then 23 to 27 |

**The guess that a longer tail always helps was wrong again,** as it was [before](aligned-rounds.md). With noise it doubles what the disk writes.
The first limit, 24 MiB for the whole fleet, lay between the first two rows. The rule that switches between the two was not itself timed.
It goes by what is logged, and not by what is noted, which would make it swing. A group knows only its own rate, and takes the others to be like it.

## The carrier

**The guess that the carrier waits for commit and receipt in turn was wrong.** It logs 58 bytes a command, so its rounds have 15 KB, and fit in a short tail. The figures of 3.0 and 3.1 ms were `crowd`'s, with noise.
But its 49 MB a second were over the first limit. So once four rounds were under way the tail was full, and the second wait then lengthened the very backlog. These are from [later sittings](rounds-by-rate.md#method), with the mean ms until a round is answered.

| row | a witness gets, MB/s | no tails | 64 KiB | 250 KiB |
|---|--:|---|---|---|
| twelve groups of JSON at 540,000 a second | 16 | 10.8 | 8.2, 6.7 | 8.0, 6.9 |
| at 700,000 | 20 | 15.8, in a disturbed window | 13.2, with 17% of rounds in no tail; 8.7 | **9.7, 9.1** |
| at 670,000, with five cores stolen | 19 | | 24.8, with 42% | **23.1** |
| `crowd`, noise | 50 | 7.3 | 7.3 | 7.8, for 3 µs more |
| `half`, noise | 68 | 10.2 | 11.0 | 15.2 |

So the limit now goes by what one witness would be sent, since busy groups share two. It lies between the third row and the fourth, and the carrier can log 70% faster than usual within it.

For noise the second wait stays, since bringing a round of 100 KB takes as long. Its receipt takes 4.2 ms in `crowd`: 1.3 until the witness has the note, in which the leader first applies the entry, and 2.3 for the witness's round, whose small syncs queue behind the group's large ones.
A note that left before the entry was applied would save about 0.6 ms of 13. It would have to foresee the list, the holdings and the ceilings, so it was not built.

## Compatibility

An older witness, or an older founder, cannot parse a tail of over 128 KiB. So a leader sends one only at feature level 7, and to a witness whose receipts say that it has that level too.
A witness below it refuses such a note without logging it.
