#!/usr/bin/env python3
"""Writes with aliases go on in a group that has no part in a stuck move."""
from gorig import *
run("stuckMove", source="goaliases")
