# One rule for rounds, and a shorter receipt
<!-- topic: speed -->

**Chosen:** one measure of load and one pure rule begin a round. Groups no longer align their rounds, and a witness no longer gathers notes.
Voters use `SCHED_BATCH` until the machine is saturated. A note for reads repeats the last base. This replaces [round-interval.md](round-interval.md) and most of [aligned-rounds.md](aligned-rounds.md).
