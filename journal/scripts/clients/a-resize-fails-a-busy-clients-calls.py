#!/usr/bin/env python3
"""With no fault, a shrink makes a busy client's calls miss deadlines of a second. In the control, another client has written the sessions."""
from gorig import *
run("resized", source="gostalls")
