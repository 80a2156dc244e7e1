# A parcel that lingers, and a freeze that a founding applies

- `TestAParcelThatLingersDoesNotDisplaceALaterOrder` had a rebuild beside a silent source finish the first move, which no longer happens. It now records that move as finished directly. The state and the checks are the same, and it catches both its mutants.
- Seeds 87000640 and 87010108 of `TestRandomMoves` reported one session as carrying an alias in two groups. The check remembered each group as of its last entry with writes, and the source's freeze had been applied by a founding.
  It now also looks at a group after every other entry, and when the leader of a new era sends a batch before its first commit. It excuses nothing more.

A second reader checked both by reading. The scenario still has a parcel in a serving source, a record that has its move as finished, and the same requirements. The check of aliases keeps its condition and every look that it took before, and each new look reads a group's real state.
