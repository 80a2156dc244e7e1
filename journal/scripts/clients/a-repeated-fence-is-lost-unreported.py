#!/usr/bin/env python3
"""Promise 69. FenceOwner spans a failover, a recover loses it, and a shrink follows. The client reads the old owner with no ErrLost. With --control there is no failover."""
from gorig import *
run("repeatedFence")
