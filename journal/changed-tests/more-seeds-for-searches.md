# More seeds for the quick tier's searches

`sim.TestRandomSearches` fails if none of its seeds has swept a lookup. Three seeds in eight sweep none, and the quick tier had only two. Any change to the timing sends them down other paths, and timing a sync where it runs did.
The quick tier now has five seeds, of which the first two are the old ones. Nothing else changed.
