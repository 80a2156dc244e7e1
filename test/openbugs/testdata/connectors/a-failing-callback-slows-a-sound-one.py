#!/usr/bin/env python3
"""One record is written often while one of two callbacks fails. The other must get each notice promptly, and the first all of them later."""
from gateway import *
COUNT, SIZE = int(os.environ.get("COUNT", 12000)), int(os.environ.get("SIZE", 10))
init(3); v = Voters().form(); mock(); g = gateway(8080)
subscribe("bad"); subscribe("good", "http://127.0.0.1:9001/good"); open("fail-bad", "w"); time.sleep(2)
def write(i):
    time.sleep(0.01)
    return put("hot", {"tags": {"t": [f"T{time.time()}T"]}}, {"b": "x" * SIZE}).status
say(collections.Counter(side_by_side(write, range(COUNT), 8)))
until(lambda: len({n["serial"] for n in heard("good")}) >= COUNT, 40, every=2)
good = heard("good"); lags = sorted(n["at"] - float(re.search(r"T([\d.]+)T", n["body"])[1]) for n in good)
say("good", len(good), "lag", lags[len(lags) // 2], lags[-1], lost(8080), peak_mib(g))
os.remove("fail-bad")
for _ in range(int(os.environ.get("WAITS", 30))):
    time.sleep(5); bad = [int(n["serial"]) for n in heard("bad")]
    say("bad", len(bad), len(set(bad)), bad == sorted(bad), lost(8080), peak_mib(g))
    if len(set(bad)) + sum(lost(8080).values()) >= COUNT: break
say(tail(open("udsf8080.log").read(), 4))
verdict(len(set(bad)) == COUNT and lags[-1] < 5, "see above")
