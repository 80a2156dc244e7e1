#!/usr/bin/env python3
"""A Create that has its token already fails once its alias's group is down. In the control, that group stays up."""
from gorig import *
run("reservedAhead", source="goaliases")
