#!/usr/bin/env python3
"""With one group down, a batch of 2,000 creates with aliases fails in the healthy groups too. The control has 300."""
from gorig import *
run("crowded", source="gostalls")
