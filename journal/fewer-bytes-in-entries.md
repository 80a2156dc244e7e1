# Fewer bytes in entries, and less work to apply them
<!-- topic: speed -->

**Chosen:** long entries have Huffman codes. From level 8, runs of digits are packed apart from the text around them, in entries and in snapshots, which makes most of those codes needless.
A follower decodes an entry once. The carrier's log has 99 bytes for each op, not 157, and a group takes about 1 µs less for a command.

## The problem

The carrier collapses when its disk falls to 500 MiB a second, and each byte of an entry is written by five voters and five of a witness. [Entries had only MinLZ](compression.md).
Followers also decoded each entry twice, and each of its ops three times: to check it, to expand it and to apply it.

## How it was measured

A leader wrote down its entries for 8 s, with 500,000 JSON sessions and 106,000 commands a second. They had 128 ops each, and a command makes about 0.37 ops.
[A test](patches/entry-trials.diff) replays those through a leader's store and a follower's, empties the cache between steps, and counts its thread's time. That patch needs a call of `dump` in `Compress`.
The machine was crowded, and the same build's times varied by a third. So builds ran in turn or side by side, and each time below is relative to work that the change left alone.

## Each change alone

| change | bytes for an op | CPU |
|---|--:|---|
| MinLZ alone | 157 | |
| Huffman codes, and MinLZ's next level | 108 | 0.7 µs more to encode an op, and 0.26 for each decoding |
| a follower keeps the outline from its check | | half the decodings: `perf` had 1,040 samples in the two libraries before, and 570 after, of about 19,000 |
| packed digits | 99.4 | the leader's compression 5% less, and a follower's decoding 12% less |
| the check notes where the diffs are, and a value is patched straight into its op | | applying 8% less |
| a diff's step is read without a branch on its length | | decoding 3% less, and applying 1% |
| a bucket of keys in flight holds 15 bits of its key | 98.8 | none. With 16 entries in flight it is 117, for 124 |
| short entries of noise count together towards a rest | | entries of 1 KiB are tried one time in eight or less, where each was |

Whole groups ran side by side on four crowded cores, with every change but that of the buckets. The voters took these cores:

| load | before | after |
|---|---|---|
| JSON, 53,000 commands a second | 0.87, 0.83, 0.81 | 0.76, 0.80, 0.78 |
| noise and plain commands, 80,000 | 1.06, 1.23 | 1.09, 1.17 |
| noise, 2,125 | 0.83, 0.77 | 0.82, 0.76 |
| JSON, 2,125 | 0.78, 0.62 | 0.78, 0.63 |

So the first saves 0.6 to 2.1 µs a command, and 1.1 on average. **The aim was 2, and is missed.** Applying is flat: no function has 5% of it.
Fetching records has 12%, copies 9%, SHA-256 of IDs 4%, the tree of hash tags 5%, deadlines 3% and the hash of arguments 3%.

## Huffman codes

Release 7 reads them, since its snapshots have them and one decoder serves both. Its own store was given 1,633 such entries, and came to the same state.
A table takes about 12 µs to make and 6 to read, so an entry of one op would take 9 µs for 43 bytes. A block gets codes only if it has 4 KiB, and a sample says that they will save a sixth.

## What the bytes are

By the generator's template, an update has 37 bytes of entropy and a create 170, besides its ID and aliases. With keys and IDs **the floor is about 41 bytes for an op.**
Each kind of field was compressed alone, with MinLZ and codes, for a stretch of the log that had more creates and took 125:

| new bytes of diffs | whole values | steps of diffs | keys | fences and versions | IDs | labels | other fields |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 52 | 30 | 12 | 4.6 | 3.7 | 2.8 | 2.3 | 1.3 |

The generator's IDs count up. Random ones would add 16 bytes in any format. Keys and IDs were cut to what differs from the last of their kind.

| option | bytes, as a share | why not |
|---|--:|---|
| all those columns, or three groups of them | 0.86 | Each needs a table, and every follower must join them again: 0.4 µs a command, by estimate. It needs a second encoding of ops, and cannot serve users with prefixes, or snapshots |
| only the new bytes of diffs apart | 0.94 | too little for a format |
| Zstandard, fastest | 0.90 | 2.7 µs to encode an op |
| **runs of four digits or more apart, two to a byte, and no codes** | **0.93** | chosen, since it takes less time than the codes did |
| those, and codes too | 0.89 | 0.2 µs more to encode, and 0.2 for each follower. Snapshots do this |
| [diffs that replace whole numbers](patches/diffs-of-whole-numbers.diff), so that steps repeat | 0.98 | it slows the leader about as much |
| leaving out a fence that is the session's own | 0.97, by estimate | not built |

The first guess was that IDs, keys and fences were the waste. They are a tenth. Most of it was that hexadecimal digits shared a table with other bytes, and that random digits cut every repeat short.
Runs of three, four or six digits give much the same, and eight 3% more. The packed digits go through MinLZ too, so a number that all sessions share is still stored once.

Of the 99 bytes that are left, about 55 are digits and 44 are what lies between them. A model of contexts might halve the latter, at microseconds for each op.

## Other values

These are bytes, and then nanoseconds to encode and to decode, for an op or a session. The made-up values are whole, with 60 in an entry.

| | MinLZ alone | with codes, at level 7 | with packed digits, at level 8 |
|---|---|---|---|
| the carrier's entries, of 150 ops | 157; 310, 140 | 108; 980, 400 | 100; 1,000, 320 |
| of 12 | 195; 220, 90 | 162; 600, 210 | 132; 860, 360 |
| of 2 | 239; 250, 100 | 216; 610, 180 | 190; 790, 270 |
| its snapshot on disk | | 443; 3,800, 1,290 | **375**; 3,000, 1,170 |
| its snapshot for a transfer | 608; 1,600, 580 | | **400**; 2,450, 910 |
| decimal counters | 519; 1,790, 680 | 321; 4,200, 1,200 | 225; 2,700, 1,400 |
| shared UUIDs, and times | 183; 730, 360 | 138; 1,450, 690 | 127; 3,200, 1,050 |
| base 64 | 533; 250, 70 | 374; 1,450, 690 | 360; 2,200, 810 |
| hexadecimal in capitals | 294; 230, 70 | 165; 1,130, 540 | **176**; 1,470, 580 |
| prose | 343; 480, 260 | 164; 2,300, 720 | 164; 2,500, 750 |
| nearly constant digits | 33; 120, 60 | 29; 150, 60 | 22; **1,400, 700** |
| noise, when it is tried | 1,077; 130 | 1,043; 780 | 1,043; 1,400 |

So packing costs about a microsecond for each KiB of a text that hardly needs it, and capitals lose 7% by it.
The first chunk of a snapshot is never packed, so release 7 still finds the level there, and says that it must be upgraded.

## What failed

- The first packer had varints, and called `copy` for long pieces. The compiler kept its variables on the stack, and it was slower than the codes. Counts of one byte, and copies that overshoot, leave no call in either loop.
- [Reading a varint of eight bytes at once](patches/eight-byte-varints.diff) gained 1%, which is within the noise.
- Patching each value just before its op is performed would keep it in the nearest cache, and save about 0.3 µs a command. But a diff is from the value before the entry, so that would rest on the leader's foresight, [which nothing may](compression.md#why-a-diff-is-safe). It was not built.

A write to a key that has one in flight is still not diffed. By estimate that is 7% of the bytes in calm, and a fifth with 16 entries in flight.
