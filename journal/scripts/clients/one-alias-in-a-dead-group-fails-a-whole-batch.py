#!/usr/bin/env python3
"""Promise 76. One write of a Batch has an alias in a dead group, and all the others fail too. With --control that write has no alias."""
from gorig import *
run("batch")
