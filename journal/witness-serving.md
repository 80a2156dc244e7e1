# Serving on receipts

A group with witnesses may answer only once Raft has decided and a witness has given a receipt. This entry is about how a voter waits for that,
how it changes its list of records, and how the simulator judges both. [witnesses.md](witnesses.md) has the record itself.

## What waits

| option | for | against |
|---|---|---|
| hold the *entry* until its receipt, as marks do | no result is copied | entries apply in order, so an election or a handoff must pass the held ones. Marks need seven flags, a hidden commit index and a footprint of the passed writes for that |
| let the frontend encode replies, and hold the bytes | one copy, of what is sent | a timeout must take back replies, watches and gaps. Every other client of the voter, such as the courier and a restore, would need its own version |
| **apply at the commit, and keep copies of the results** | one rule in one place; no client changes | a copy of each value that is read |

Only the last was built, since the copy turned out to be cheap: 64 ns and no allocation for a session of 1 KiB (`BenchmarkKeepingAResult`).
For the same reason there is no second path for a receipt that arrives before the commit. A round allocates only its ciphertext, and now and then the slice that lists it.

The store has moved on by the time a client is told, and three callers had assumed that it had not. `Position` now gives the answer's own entry,
a backup's status is taken with its sessions, and the alias repair reads through `Request.Look`.

Everything that waits has one kind of need, and each record has one watermark of the same kind: a number that orders notes after requests, an entry, and the ceilings.
Three would-be special cases follow from that.

- **A deposed leader.** The need has the node's present term, and not the entry's. So an entry that only the successor committed waits for a note of the successor's term, and so does "not applied".
- **A large round.** It has no tail, so its need is unmet at the commit, and that alone sends the note.
- **Ceilings.** A leader cannot know what an unapplied entry will do to the counter. It guesses 65,536 more, and the greatest birth among the IDs that it has proposed.
  If that is too low, as after a parcel, the answer waits for another note. The first version did not look at the proposed IDs, so every dated write needed two notes in turn.

## What was added to the design

None of this changes the model: each is a note or a stop that it already allows, or something that it leaves out.

- **A founding is never a note's base.** A member has applied it, and it is of the member's term, but it may never commit. Noting it would empty `granted` and latch sound disks.
- **Every seated member notes once in each term.** If only leaders learned of a fence, each would stop, and could be seated again by its successor before that one learned of it too.
- **A missing or closed record counts as a taken one.** An era that can get no receipt stops, so that the group latches with a reason.
- **Every refusal of a claimant waits for a receipt,** provisional ones too, since the claimant stores the entry that it names.
- **A claim from a later era's disk waits for a receipt before it is judged.** With `superseded_storage = "rebuild"`, a fenced era would otherwise rebuild its successor's disks. Other handoffs wait for no witness.
- **The hedge goes by the quicker witness's 95th percentile.** By its own, a witness that is always slow would never be overdue.
- **No round begins while a "not applied" is held,** or a connection's later commands could take effect without its earlier ones.
- **A parcel waits until every listed record has the holdings.** Without marks nothing else would have kept a fenced source from sending one.

## Measurements

Three groups at 6,375 commands a second, with ten clients and no TLS for them. Voters, witnesses and the generator shared four cores, on a machine whose other cores and disk were busy.
The variants alternated, for 8 s each. CPU includes the witnesses.

| | write p50, ms | write p99, ms | µs a command |
|---|---|---|---|
| marks | 7.9, 12.4, 8.4 | 20, 71, 25 | 398, 391, 393 |
| a pair of witnesses | 4.5, 6.1, 5.5 | 11, 71, 16 | 293, 347, 347 |
| the same without tails | 7.0, 6.8, 5.5 | 16, 116, 27 | 348, 333, 283 |
| the same with tails, but without the proposed births | 6.6, 5.2, 5.9 | 21, 12, 16 | 361, 320, 345 |

Witnesses had the lower median and CPU in each turn. Tails and births seem to gain about a millisecond, but that is within this noise, and the p99s show nothing.

One group at 60,000 plain commands a second took 20, 21 and 26 µs a command with a witness. Without one it took 13 and 18, and a third run collapsed.
The machine's load average was 260, so that is only a first sign of what a fleet of one group pays.

## The simulator

The referee's one history had to become that of what is *shown*, since a fenced era goes on committing.

The first random scenario copied three to five disks often, and seemed thorough. But 2,500 seeds had only 103 entries committed by a fenced era:
the next fault nearly always came before the copies had held their roll call. `RandomRivals` has few other faults, and had 1,307 in 500 seeds.

| found by | what | mended in |
|---|---|---|
| two seeds | a coordinator whose own answer was late panicked, once three other slots sufficed | the voter |
| three seeds | beside an era of three voters, a claimant that cannot dial one of them is never refused. The referee at first excused all such runs, which was wrong | [the voter](bugs/three-voters-alone-get-stuck.md), and [the referee](changed-tests/a-claimant-that-can-meet-only-two-voters.md) where neither can dial the other |
| two seeds | a witness's process said that it was refused, and then promised | the script, which had given its processes different settings for superseded storage |
| one seed | copies took over from before a `replace` that had no receipt, so the new disk was refused. `TestAReplacementThatHadNoReceiptIsUndoneIfCopiesTakeOver` keeps that | the referee, which had called the slot sound |
| reading | [an era outlived its last record](bugs/an-era-outlives-its-last-record.md) | the voter |

The searches were about 11,500 runs of `TestRandomWithWitnesses`, 3,000 of `TestRandomRivals` and 100 with random timing, spread over several versions of the code and the script.

## What remains

- Measure on a quiet machine, with network delay, and with one witness carrying its pair's load. Decide on tails then.
- A read that follows a write moves the record's base, and so costs the witness a sync. It could repeat the acknowledged base instead.
- An idle leader notes each record every second, which keeps its witnesses from slowing their heartbeats.
- Enrolment needs an entry that brings a list and a key for tails. Today only a founding does, and a group with no list needs no receipts.
- A record at a witness that is no longer configured is never deleted.
