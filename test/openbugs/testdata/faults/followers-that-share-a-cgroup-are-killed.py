#!/usr/bin/env python3
"""Eight followers share a cgroup of 1 GiB, and their two leaders are outside it. A client should get OOM before the kernel kills one.
--control: the leaders are inside too."""
from lib import *
own = open("/proc/self/cgroup").read()
v1 = re.search(r"(?m)^\d+:memory:(.*)$", own)
parent = "/sys/fs/cgroup/memory" + v1[1] if v1 else "/sys/fs/cgroup" + re.search(r"(?m)^0::(.*)$", own)[1]
limit, events = ("memory.limit_in_bytes", "memory.oom_control") if v1 else ("memory.max", "memory.events")
f = Fleet(2).start(); voters, cgroup = f.g[0] + f.g[1], f"{parent}/muster-{os.getpid()}"
kills = lambda: int(re.search(r"oom_kill (\d+)", open(f"{cgroup}/{events}").read())[1])
os.mkdir(cgroup)
try:
    sh(f"echo {1 << 30} > {cgroup}/{limit}", check=True)
    for v in [v for v in voters if CONTROL or v is not leader(f.g[v.n])]:
        kill([v]); v.start(prefix=["sh", "-c", f'echo $$ > {cgroup}/cgroup.procs && exec "$@"', "sh"])
        need(f.whole(60), "a voter did not rejoin")
    for i in range(4000):
        reply = call(f.g[i % 2], "SET", f.tag(i % 2) + str(i), "v" * 100_000)
        if kills() or str(reply).startswith("OOM"):
            break
    killed = kills()
finally:
    kill(voters); time.sleep(1); os.rmdir(cgroup)
verdict(not killed, f"after {i} values the reply is {reply!r}, and the kernel has killed {killed} voters")
