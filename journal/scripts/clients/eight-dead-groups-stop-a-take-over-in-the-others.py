#!/usr/bin/env python3
"""Promises 71 and 79. With eight of ten groups down, TakeOver hands over nothing in the other two. With --control seven are down."""
from gorig import *
run("takeover", 10)
