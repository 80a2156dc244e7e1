# What two minutes of remembered replies cost
<!-- topic: a voter -->

**Chosen:** a reply goes to disk once, in an *annex* that successive snapshots share (the code now calls it a reply segment); and it is found through an index of our own
that is never deleted from.

## The problem

Short trials held 450,000 operations a second on four groups, and 180 s runs did not: in one, 14% of the operations failed. What differs
after three minutes is the replies. Each such group remembers four million, which is 200 MB beside 23 MB of sessions.

Every snapshot wrote them all again. To keep snapshots at a quarter of the bytes, the log then ran to three or four times that size between them.
So a voter's directory grew to over a gigabyte, all of it on fresh blocks, which are [the dear ones](log-writes.md).

## The guess, and a test of it

The guess was that the disk was the whole story. A throwaway build that simply left replies out of its snapshots would show the most that any
design could gain. On a 32-vCPU Xeon that had other work too, one run of each:

    go run ./tools/measure --fleet 4 load --rate 450000 --duration 160s --timeline

| | write p99, ms | worst second of the first 20 | of the last 30 |
|---|--:|--:|--:|
| replies in every snapshot (20243fe) | 22.3 | 17 | 32 |
| replies nowhere | 20.6 | 17 | 180 |

**The guess was wrong, or at least not all.** That machine's disk never collapsed, and latency crept up with the number of replies even when none was written.
A profile at 135 s showed why: Go's map of replies was a fifth of a follower's time and a tenth of a leader's. So there were two problems.

## On disk

| option | |
|---|---|
| snapshot more often | Tried before ([snapshot-interval.md](snapshot-interval.md)): a smaller footprint, and more bytes. With a full window, twice the log's |
| keep the log for 125 s, and no replies | 4.5 GB a voter. Not built |
| smaller replies | Varints might give 30 bytes for 48. It moves the limit and does not remove it. Not built |
| a file of new replies with each snapshot | As many files as snapshots, of any size, so spares would not fit. Not built |
| **full annexes of 65,536, and the rest in the snapshot** (6078d8e) | Files of one size, 3 MiB; one or two at the usual load, and 100 at the peak |

An annex obeys the rules that a snapshot does: it has its name only once it is whole, never changes, and becomes a spare when no snapshot needs it. A snapshot
names the annexes that it needs, so a missing one is damage. Storage does not know what is in them. Between voters a snapshot is still one stream, in the same format.

After 140 s at 450,000 a second, twenty voters had 7.2 GB on disk, of which 4 GB were annexes. The bytes written a second are no fewer:
the gain is a footprint that is reused after seconds, and snapshots of 23 MB where they were 220.

## In memory

An index of our own had been [tried and removed](cache-misses.md), since walking its chains missed the cache as often as the map did. What the map
costs is three things: a directory and then a group for each look-up, behind branches that keep misses from overlapping; another such walk to delete; and
rehashing in waves, since its tables all fill together.

Replies leave in the order in which they came, so a slot can tell from its number alone that it is stale, and nothing need be deleted. The index (176e424) is 512
open-addressed shards. A write touches one slot, whose address is computed and read sixteen operations ahead. A shard, at most a few hundred KB, is rebuilt when it fills,
to a random size, so that they do not fill together. No library's table can know that its entries expire by themselves.

`go test -run - -bench Peak -benchtime 60000x ./internal/store/session`, old and new side by side on the Xeon, in ns a command:

| Go's map | 1,055 | 850 | 927 |
|---|--:|--:|--:|
| **shards** | 803 | 662 | 703 |

One table that doubles was not built. A new one of 64 MB is touched all over within a fraction of a second, and the page faults would be a stall.

## Together

They did not make the machine hold. The next 150 s run, on an EPYC whose disk was slow that hour, answered everything, with a p99 of 38 ms.
What remained was [the pace and the disk's queue](peak.md).
