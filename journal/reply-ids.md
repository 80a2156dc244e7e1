# The hash that finds a remembered reply
<!-- topic: sessions and commands -->

**Chosen:** the first 128 bits of a SHA-256 of the key and the `ID`, from the entry at which a group first uses feature level 2.

## The problem

A reply is 48 bytes, and holds a hash in place of its key and `ID`. The first release used XXH3, since every client could write every key anyway.
Then users got prefixes. XXH3 can be run backwards: for a given key and `ID`, a few lines of arithmetic give an `ID` that collides with them under any other key
(`collidingWrites`, in the tests of `session`, has such a pair). The victim's write then got `ERR`. Had the hash of the arguments collided too, it would have been
acknowledged and not applied.

## Options

None of the rejected options was built.

| option | why not |
|---|---|
| keep the key, and compare it | A key may be 1 KiB, and a busy group has five million replies |
| put the user's name in the hash | XXH3 would still collide, and another user of the same key could not repeat a write |
| a keyed hash, such as SipHash | Replies travel in moves, so the whole fleet would need one secret. Applying the log would depend on a file, and rotating it would forget every reply |
| SHA-256 as soon as all five voters are upgraded | An upgrade could not be rolled back once it was complete |
| SHA-256 only for users with prefixes | Any user may repeat another's write, so every write would need both hashes for ever |
| **SHA-256 from level 2 on, and a write with an `ID` needs that level if its user has prefixes** | Chosen. A fleet that uses nothing new can still go back, and in it every writer may write every key |

## What it costs

The store alone, with 20-byte keys and 26-byte `ID`s in both builds, five runs of each in turn on a 32-core EPYC with SHA instructions, in ns a command:

    go test -run - -bench Peak -benchtime 30000x ./internal/store/session

| XXH3 (09afd13) | 510 | 465 | 447 | 438 | 496 |
|---|--:|--:|--:|--:|--:|
| **SHA-256** (90a3663) | 514 | 509 | 477 | 514 | 522 |

The medians differ by 49 ns a command, which is about 170 ns for each write on each voter. The rest is arithmetic, since it is too little to measure from outside. A group's share of the
main job is 625 writes a second on 0.35 cores, so it costs 0.15%. One group at its limit of 180,000 operations a second, on 2.2 cores, would pay about 2%.
A processor without SHA instructions was not measured.

## Changing the hash while serving

A client may repeat a write that was answered under XXH3. So while any such reply is remembered, a write that finds nothing under SHA-256 looks under XXH3 too.
That second look would have been a new way in, since XXH3 can be made to equal any value, also another key's SHA-256. So each reply records which hash made it,
in a byte that was spare, and the second look sees only the old kind. The byte goes with the reply into snapshots and parcels.

What is left is in [SECURITY.md](../SECURITY.md#how): for one window, a user who can guess an old write can read its reply.

The rule needs the level to be part of the store's replicated state, which it had not been. That also closed [a way back in for the first release](upgrades.md#a-roll-call-let-the-first-release-back-in).

## The same mistake elsewhere

A restore finds aliases that are on two sessions by a hash, which was XXH3 too. With two aliases that collided, it counted one reservation too few, and
refused a good backup. It now uses SHA-256. `WATCH` keeps a 64-bit XXH3 of each absent key, but a collision there can only make a transaction start again.
