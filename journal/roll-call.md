# Restarting a majority
<!-- topic: the protocol -->

## The problem

If a disk never carries a vote, a power cut leaves nobody to seat anyone. Yet promise 4 says that voters on their
own storage come back unaided. Three restarted voters cannot just carry on: one may be an old copy, and a write
that only it and the two absentees held would vanish.

## Options

| quorum of disks | outcome in the prototypes |
|---|---|
| none: always an operator (as CCF does) | safe with any number of copies; kept as `roll_call = "manual"` |
| three | loses a write with one copy (model, 122,160 states); forks at seed 63 |
| four | loses a write with two copies (model, 1,427,752 states); forks at seed 666 |
| **five** | no violation with up to two unsound slots; chosen |

A saved write is on three slots, so five together hold it while at most two are unsound. The price: four good disks
and one dead pod wait until something, even an empty process, runs in the fifth slot.

## What the prototypes found wrong with the first draft

- **Promises outlive their makers.** A and B promise, lose their disks and are rebuilt; then a superseded C, with D and
  E, completes the roll call. Two eras have a quorum, though only one slot was ever unsound at a time. Hence the
  recheck. 6,000 random seeds did not find this; it came from reading, and a script then forked 47 runs of 50.
- **The directory was read only at start.** A successor started just before its predecessor's last write reported
  a log without it. Every report now looks afresh.
- **A separate era counter** let an abandoned roll call leave a later era with older data. The promise is the Raft term.
- **Three paused voters and three copies forked the group** with no partition at all. Silence is no longer evidence:
  an incumbent must answer, have signed a shutdown notice, or be proved gone from its address.
- **An ordinary leader restart began a roll call,** stopping four healthy voters. Three live incarnations now veto it,
  unless they have elected nobody for ten seconds.
- **Callers that picked the same term split the promises** in lockstep. Each slot has its own terms, modulo five.
- **Resigning over a swapped directory threw away the only good copy.** The voter writes its memory out first.
- **`recover` could pick an era below the real one,** and reissue fences. It takes both from the wall clock.

## Decided while building

- **The latch is not stored.** It is the last survey's verdict, so a restart works it out again. Only a fork is written
  down, because the incarnations that witnessed it will be gone.
- **A member that has a leader neither looks at its disk for a survey nor promises.** Looking reads every checksum,
  which on a busy leader would be a latency spike whenever a neighbour restarts. Refusing only withholds authority.
- **Learners count as incumbents** when accounting for absentees: the seat entry may be in a log that nobody surveyed.
- **A promise gets a subdirectory of its own.** Otherwise a twin in the same directory could list the claimant's
  subdirectory, miss the promise written into it later, and delete it. The founding goes into that same one: at first
  it had another, which, if it came late, was younger than a successor's and pruned it.
- **Make the subdirectory first and look second,** for the same reason: no term may be deleted unseen.
- **An order names five boot keys, their logs and the term.** The term can be promised once, so a signed order
  cannot be replayed, and the roll call stops if any log has changed since the operator saw the plan.
- **A founding alone is not a fork.** An era that was installed on one unsound slot and then superseded has a
  "committed" entry that no later era has. Only entries after a founding count.
- **Waits double after a failure.** A survey of a million sessions takes seconds, and so does one among 2,000
  processes starting together. We thought that doubling would be enough, and it was not: with syncs of 600 ms a
  group never came back, so the waits now also grow with the time that a sync takes (`voter/flow/estimate.go`).
- **Surveys that wait together share one look at the directory.** With a look for each, a voter whose log was slow to
  read fell ever further behind, and the others latched on a slot that seemed to have no process.

## What two settings trade
One empty group and its witnesses ran on one core of a busy machine, three times. With `roll_call = "auto"`, all five voters were ready 1.2 to 1.4 s after being killed together; `"manual"` adds an operator's time to that.
With `superseded_storage = "rebuild"`, a voter on an old copy of its disk was ready in 0.4 to 0.6 s.
