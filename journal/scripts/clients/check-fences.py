#!/usr/bin/env python3
"""FenceOwner and UnfenceOwner are whole while leaders pause or die, and hash slots move."""
from gorig import *
run("fences", source="goaliases")
