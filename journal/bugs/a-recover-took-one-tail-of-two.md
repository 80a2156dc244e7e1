# A `recover` took one tail of two

**Found by** a tester (a model), by reading. The simulator then showed it.

**How it showed.** A group's disks went back, and one of its records was in doubt. The later record had passed a saved write, which the other still had in its tail. The `recover` lost that write. Its plan did say that writes could be lost.

**Cause.** Without a whole set, a founder took every open record, but continued its log only from the one that it went on from.

**Fix.** It continues from the tails of all that it takes (`RecordSet.Tails`), as it does with a whole set. An entry is added only if it is the next of the log's last term, so one leader made them all. An entry of another record that cannot be decrypted ends the log there, and stops no founding.

**Cost.** None. The models have no recovery of a broken set, so none covers this.

**Test.** `TestARecoverTakesTheTailOfTheRecordThatItDoesNotGoOnFrom`, with a mutant.
