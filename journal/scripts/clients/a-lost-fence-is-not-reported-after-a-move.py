#!/usr/bin/env python3
"""Promise 69. FenceOwner hands sessions over, a recover loses that, and a shrink empties the group. The client then reads the old
owner, with no ErrLost. With --control it used TakeOver. STEPS=copy2,write,anchor,recover2 has the move come first."""
from gorig import *
os.environ.setdefault("STEPS", "copy2,write,recover2,2")
run("fence")
