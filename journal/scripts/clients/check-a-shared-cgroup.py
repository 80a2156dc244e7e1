#!/usr/bin/env python3
"""A fleet runs under `muster up` in one cgroup, below this script's own. It is filled until OOM, and then every key is deleted.
Writes must work again. In the control it is filled only half as far."""
from lib import *
MIB, SIZE = int(os.environ.get("MIB", 1536)), int(os.environ.get("SIZE", 10000))
version1 = re.search(r"(?m)^\d+:memory:(.*)$", open("/proc/self/cgroup").read())
box = f"/sys/fs/cgroup/memory{version1[1]}/muster-{uuid.uuid4().hex[:8]}"
os.mkdir(box)
@atexit.register
def remove():
    [kill_tree(p) for p in children]
    until(lambda: sh(["rmdir", box])[0] == 0, 15)
open(box + "/memory.limit_in_bytes", "w").write(str(MIB << 20))
percent = lambda: int(re.search(r"total_rss (\d+)", open(box + "/memory.stat").read())[1]) * 100 // (MIB << 20)
kills = lambda: int(re.search(r"oom_kill (\d+)", open(box + "/memory.oom_control").read())[1])
try:
    muster("init", "--groups", 1, *(["--max-store-mib", os.environ["STORE"]] if "STORE" in os.environ else []), check=True)
    spawn(["sh", "-c", f"echo $$ > {box}/cgroup.procs && exec {MUSTER} up"], "up.log")
    muster("status", "--wait", "60s", check=True)
    c, count, step = Cluster(), 0, max(1, min(200, 500000 // SIZE))
    used = lambda: int(re.search(r"used_memory:(\d+)", Conn(address(leader(0)))("INFO"))[1]) >> 20
    say("empty:", percent(), "%")
    while not (CONTROL and percent() > 55):
        replies = pipeline(c, "k", [["SET", f"k{count + i}", "x" * SIZE] for i in range(step)])
        count += step
        if any(word(r) == "OOM" for r in replies) and not until(lambda: c("SET", "new", 1) == "OK", 5, every=0.5):
            break
    say(f"{count} keys, {used()} MiB, {percent()}%, {kills()} killed:", replies[-1])
    time.sleep(3)
    say(percent(), "%", c("SET", "new", 1))
    kept = int(os.environ.get("KEPT", 0))
    say(collections.Counter(pipeline(c, "k", [["DEL", f"k{i}"] for i in range(count) if not kept or i % kept])))
    for _ in range(int(os.environ.get("TRIES", 9))):
        time.sleep(5)
        reply = c("SET", "new", 1)
        say(f"{Conn(address(leader(0)))('DBSIZE')} keys, {used()} MiB, {percent()}%, {kills()} killed:", reply)
        if reply == "OK":
            break
finally:
    remove(); atexit.unregister(remove)
verdict(reply == "OK", f"a SET in the emptied group got {reply}")
