# A flood that lasts

A leader that is catching up on a burst is no longer overloaded, so the outside check's two floods might shed nothing.
Both stay. A third goes on for 1.5 s, and its leader is killed 0.8 s after the thaw. The scenario must still shed some writes.

**Second reader: as strict, with more load.** The judge is unchanged. A short burst alone need no longer shed, which follows the product.
