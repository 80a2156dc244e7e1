#!/usr/bin/env python3
"""Three voters of a group restart. A client that has written 20,000 sessions, and whose calls have deadlines, is never served there again.
In the control, another client has made those writes."""
from gorig import *
run("neverBack", source="gostalls")
