#!/usr/bin/env python3
"""After its groups restart, a client that has written to most hash slots (or, with --fence, has called FenceOwner once)
waits far longer than another. In the control, a third client has made those writes."""
from gorig import *
run("stalls", source="gostalls")
