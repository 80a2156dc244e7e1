#!/usr/bin/env python3
"""After a restore, a batch whose aliases need reserving is applied to the older state before ErrLost is returned."""
from gorig import *
run("pastLoss", source="gostalls")
