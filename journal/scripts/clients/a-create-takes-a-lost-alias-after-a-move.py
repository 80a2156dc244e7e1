#!/usr/bin/env python3
"""A session moves, and its new group loses it. Its client then gives its alias to another, with no ErrLost. The control has no move."""
from gorig import *
run("takesLostAlias", source="gostalls")
