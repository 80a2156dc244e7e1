#!/usr/bin/env python3
"""A batch with aliases is its client's only call, and must not get ErrOverloaded."""
from gorig import *
run("fewCalls", source="goaliases")
