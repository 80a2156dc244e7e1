#!/usr/bin/env python3
"""After a recover and a move, an idle client's write with an alias gets ErrUnavailable at once from a healthy fleet."""
from gorig import *
run("needlessRefusal", source="gostalls")
