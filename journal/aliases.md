# Secondary keys, take-over and expiry events

## Aliases: the problem

A session must be found by its TEID, GUTI or address without asking 400 groups, and two sessions must never hold one
address. The alias hashes to one group and the session to another, and groups share no log. The outline is well known:
reserve the alias, write the session, verify on look-up, sweep the orphans.

The hard part is the sweep. A reservation whose session does not carry it is either an orphan or belongs to a writer
who is about to use it. Remove it, give the alias to someone else, and the slow writer's write makes a second holder.

## The options

Only the last was built; the others fell to these arguments.

| | why not |
|---|---|
| sweep only reservations older than some timeout | a paused writer outlasts any timeout |
| write the session first, then claim the alias, and undo on failure | for a while two sessions carry it, and for ever if the client crashes |
| two-phase commit, with an intent in the session's group | safe, but three writes in sequence, and intents to sweep as well |
| the sweeper leaves a tombstone in the session's group, which refuses the late write | safe, but when may the tombstone go? Only a clock could say |
| **tombstones, merged into one number for each hash slot** | |

A reservation has a token from its group's counter. Before it is released, that token is *revoked* in the session's
group, in the same log as the write that it races, so one of the two wins. Tokens of one hash slot only rise, so the
group keeps just the greatest revoked in each: 16,384 numbers at most, for ever, and no clock. The price is that an
innocent writer with an older token of the same slot is sometimes told `REVOKED`, and reserves again.

Since revoking is safe at any time, nobody has to wait for the sweeper: a writer that meets an orphan evicts it
at once, which matters when an address is reused a moment after its session ends.

A token must be tied to its alias and key, or a client's slip would break uniqueness without a sound. So tokens carry
a checksum.

## How it is checked

`TestAliasStaysWithOneSession` lets rapid take the four steps in any order, with any token ever issued.
Four deliberate breakages were each caught in 10 runs of 10: a write that ignores revocations, a release that ignores
the token, a revocation that can lower the slot's number, and one that ignores whether the session carries the alias.
A fifth was never caught, and corrected a wrong belief: giving a *new* token when a reservation is repeated is not needed
for safety. It is for progress, or a writer whose token was revoked would be refused until someone released it.

`TestAliasesStayUniqueThroughFailovers` does it on real processes, under kills, freezes and a restart of everything,
with a saboteur that revokes every reservation that it sees.

## The sweeper polls

The session's group could tell the alias's group when a session lets go. That needs a replicated outbox, its
acknowledgements, and still a check for writers that crashed. Since only memory waits on the sweeper, each leader simply
walks its reservations as an ordinary client, at 500 commands a second. It keeps no connections, since 400 leaders
would hold 160,000, and it does nothing at all in a group without reservations. The cost: a group with 90,000 aliases
takes three minutes to find an orphan, or over ten among 400 groups, and pays for those reads all the time.

## Take-over has no index

An index by owner would be paid for by every create and handover on five voters, for a listing that is needed once in
a failure. A scan of 22,500 sessions is 22 pages of at most 1,024. Nothing fences the failed owner's *creates*, since a
fence belongs to a session; the documents say to list again.

## Expiry events are opt-in, with cursors in the group

Keeping events always would cost every voter memory for a feature that most never use, or need a bound too small for a
mass expiry. So a group keeps them only for named consumers, and only until those acknowledge. That also puts the
cursor where a consumer's successor can find it. Events are numbered without gaps, so "you missed 7" is a subtraction.

## What they cost when unused

An empty field in each op and record, and a few branches. To measure that, a scratch copy had every trace of the three
features taken out of the path of an update and a read. Both ran `BenchmarkSteadyLoad` of `internal/serve/frontend` at the same
time, pinned to the same core so as to share its noise (the machine of [sessions.md](sessions.md)):

| CPU seconds for 2.88 million commands | | | | | |
|---|--:|--:|--:|--:|--:|
| as it is | 2.37 | 2.37 | 2.96 | 2.99 | 3.00 |
| stripped | 2.15 | 2.26 | 2.78 | 2.89 | 2.86 |

That is 35 to 75 ns a command, or 3.5 to 10% of parsing and applying with everything in cache. But those are a small
part of the job. A group at 30,000 commands a second used 1.04 to 1.20 cores, 35 µs a command or more, of which this is
under 0.5% even counting each write on five voters. The sweeper's share is one timer every three seconds.

## Later: three things that an outside trial broke

### The sweeper's pace

At 500 commands a second, and three for each unused reservation, a group freed 166 a second. Faster churn ended in `OOM` with no session.
A higher fixed pace would only move the limit, and make every quiet group pay. An outbox in the session's group would still need the
polling, for writers that crash. So the pace now follows the churn: each new reservation earns four checks without waiting, and each unused
one found earns eight. Revoking and releasing are never slowed. The two seconds of grace were a sleep in every batch, and so a limit too.
They are now read from the tokens, which only rise.

On a busy 32-vCPU Xeon, with sessions made and deleted for 45 s and sampled every 15:

| sessions a second | unused reservations |
|--:|---|
| 400 | 1,240, 1,640, 1,640 |
| 10,000 | 48,000, 24,576, 41,000 |

A client that did nothing but reserve, as fast as it could, got 2.9 million reservations in 40 s out of a store of 64 MiB. It did fill the
store at times, and ten seconds after it stopped the store was empty.

In a fleet of 20 groups, one group held 45,000 aliases in use whose sessions were in all twenty, while 1,000 more a second came and went. Over 90 s it had
between 51,300 and 60,000 reservations, and no writer was refused. Larger fleets have not been measured.

### Tokens need a key

A checksum caught slips, and that was thought enough, since a client with the password can delete sessions anyway. But a deleted session can be
made again, and a revoked number can never be lowered. One genuine token from a staging fleet blocked a hash slot.

Raising the alias's counter past the bad number would have handed the client control of the counter. Mixing in the fleet's name would not stop a forgery,
or a staging fleet of the same name. So tokens and receipts carry an HMAC, under a key derived from `hints.key`, which every voter of every existing
fleet already has. Old tokens may still add an alias, so that a write repeated across the upgrade gets its first reply. They may not revoke.
During the upgrade, a group that is still old refuses new tokens. A number that was raised before the upgrade stays raised.

### Events in a mass expiry

The bound of 64 MiB was meant for a consumer that had gone, but sessions expire faster than any consumer reads: a prompt one missed 29,152 of 100,000.
It now misses none. An event takes no more memory than its session did, so keeping it costs nothing new. The hard part is that all voters must agree
on who is still there, and an idle consumer only reads, which they do not see.

The first design, not committed, started a timer when events began to wait. That also kept everything for a consumer that had subscribed and never read.
Instead the leader logs one read in every twenty seconds, as an acknowledgement of nothing with a TTL. The TTL is in the log, so old logs, which have none,
drop the same events as before. Holding sessions back from expiring until the feed had room was not built: it would let one consumer delay all the others.

An `ID` on `EXPIRED.UNSUBSCRIBE` would stop a delayed copy only if another copy had arrived first, and only for two minutes. A version that every
subscription changes stops it always, at the price of one read.
