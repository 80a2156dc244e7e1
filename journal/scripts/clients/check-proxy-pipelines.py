#!/usr/bin/env python3
"""Long pipelines go through a proxy with a short timeout while groups fail. What it calls not applied must not be, and each key keeps its order."""
from lib import *
import random
init(3); v = Voters().form()
proxy = spawn([MUSTER, "proxy", "--listen", "127.0.0.1:6379", "--timeout", "2s"], "proxy.log")
until(lambda: listening(6379), 20, "the proxy")
over, fate, seen, wrong, longest = False, {}, collections.Counter(), [], [0]
def work(t):
    n = 0
    while not over:
        n += 1
        keys = [f"{t}-{n}-{i}" for i in range(random.choice([3, 30, 200]))]
        commands = []
        for i in range(min(len(keys) * 20, random.choice([50, 1500]))):
            k = random.choice(keys)
            commands += random.choice([[["RPUSH", k, i]]] * 3 + [[["LINDEX", k, -1]], [["MULTI"], ["RPUSH", k, i], ["EXEC"]], [["EXISTS", *random.sample(keys, 3)]]])
        for x in commands:
            if x[0] == "RPUSH": fate.setdefault(x[1], {})[x[2]] = "?"
        c, began, last = Conn("127.0.0.1:6379", 60), time.time(), {}
        try:
            c.s.sendall(b"".join(map(pack, commands)))
            for i, x in enumerate(commands):
                r = c.read()
                if r == "QUEUED" or x[0] == "MULTI": continue
                if x[0] == "EXEC": x, r = commands[i - 1], r[0] if isinstance(r, list) else r
                seen[x[0], r[:15] if isinstance(r, Err) else "ok"] += 1
                if x[0] == "RPUSH":
                    fate[x[1]][x[2]] = "no" if isinstance(r, Err) else "yes"
                    if not isinstance(r, Err): last[x[1]] = str(x[2])
                if x[0] == "LINDEX" and not isinstance(r, Err) and r != last.get(x[1]): wrong.append((x, r))
                if x[0] == "EXISTS" and not isinstance(r, Err) and r != sum(k in last for k in x[1:]): wrong.append((x, r))
        except OSError as e:
            seen[str(e)] += 1
        c.s.close(); longest[0] = max(longest[0], time.time() - began); time.sleep(0.2)
threads = [threading.Thread(target=work, args=(t,)) for t in range(12)]
[t.start() for t in threads]
end = time.time() + 50
while time.time() < end and not CONTROL:
    g = random.randrange(3)
    names = random.choice([five(f"g{g}"), five(f"g{g}"), [leader(g)]])
    if random.random() < .5:
        v.send(signal.SIGSTOP, *names); time.sleep(random.uniform(1, 3)); v.send(signal.SIGCONT, *names)
    else:
        v.kill(*names); time.sleep(random.uniform(1, 3)); v.start(*names)
    time.sleep(random.choice([0, 0, 1]))
time.sleep(15 * CONTROL)
over = True; muster("status", "--wait", "60s", check=True); [t.join() for t in threads]
c, keys = Conn("127.0.0.1:6379", 60), list(fate)
for i in range(0, len(keys), 500):
    c.s.sendall(b"".join(pack(["LRANGE", k, 0, -1]) for k in keys[i:i + 500]))
    for k in keys[i:i + 500]:
        got = list(map(int, c.read()))
        if got != sorted(set(got)) or any(f != "?" and (f == "yes") != (n in got) for n, f in fate[k].items()): wrong.append((k, got, fate[k]))
verdict(not wrong and proxy.poll() is None, f"{wrong[:3]} {dict(seen)}; longest {longest[0]:.1f} s; {peak_mib(proxy)} MiB")
