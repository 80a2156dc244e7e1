#!/usr/bin/env python3
"""Promise 69. After a lossy recover, a Batch's first write has an alias. Its others are applied to the older state before ErrLost is returned. With --control there is no alias."""
from gorig import *
run("pastLoss")
