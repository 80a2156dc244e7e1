#!/usr/bin/env python3
"""Promise 69. After a restore, Get gives older state while ErrLost waits in a pipeline's Lookup, or with --create in a Create with an alias. With --control the pipeline has a Get."""
from gorig import *
run("hidden")
