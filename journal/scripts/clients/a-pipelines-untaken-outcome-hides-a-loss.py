#!/usr/bin/env python3
"""Promise 69. After a restore, a goroutine reads an older value with no ErrLost, which waits in its pipeline. With --control that is empty."""
from gorig import *
run("loss")
