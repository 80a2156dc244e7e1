#!/usr/bin/env python3
"""After a restore, a pipelined Lookup (or, with --create, a Create with an alias) lets a Get see the older state with no ErrLost."""
from gorig import *
run("hidden", source="gostalls")
