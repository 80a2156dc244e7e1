# A slow voter plans without a former witness

**Found by** seed 200035255 of `TestRandomWithWitnesses`, just before `ad449005`. Seed 200042411 at `89e6f375` has the same faults and symptom, with a log that takes 5.5 s to read. It was not traced further.

**How it shows.** A group had rightly latched, and 25 minutes of `recover` sent no order. Every plan took a live witness for silent, and the command, which could hear it, refused that plan. Nothing was lost.

**Cause.** The settings no longer named that witness, so the survey learned of it only from a disk's roster. The coordinator took 14 s to read its own log, and saw the first answer only after that.
By then the survey's time was over. It asked the witness, and concluded without waiting for the reply.

**Fix.** An operator's survey calls a witness silent only after asking it again three times.

**Cost.** A plan beside a dead witness takes about a second longer.

**Test.** `TestAVoterThatIsSlowToReadItsLogHearsAFormerWitness`.
