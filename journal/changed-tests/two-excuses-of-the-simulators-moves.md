# Two excuses of the simulator's moves

A batch from a source that has since been lost is now delivered whichever folder recovered it. And a source may be out of line only if its own recovery waited for the parcel of a silent group. Both are stricter.
A second reader checked this, and agrees.
