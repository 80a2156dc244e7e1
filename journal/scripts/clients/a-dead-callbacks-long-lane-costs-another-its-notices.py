#!/usr/bin/env python3
"""A callback that watches one record fails, and 10,000 of its notices are parked. Another, which watches all records and never fails,
must still get every notice. In the control, the first callback works."""
from gateway import *
RATE, SECONDS, SIZE = (int(os.environ.get(k, d)) for k, d in [("RATE", 80), ("SECONDS", 60), ("SIZE", 34000)])
init(3); Voters().form(); mock(); gateway(8080)
assert put("hot").status == 201
[put(f"r{i}") for i in range(100)]
held = [[re.search(r"\w*$", k)[0] for k in Conn(address(leader(g)))("SCAN", 0, "COUNT", 1000)[1]] for g in range(3)]
beside = [n for names in held if "hot" in names for n in names if re.fullmatch(r"r\d+", n)]  # in the same group
assert beside, held
assert subscribe("bad", more={"subFilter": {"monitoredResourceUris": [f"http://127.0.0.1:8080{DATA}/records/hot"]}}).status == 201
if not CONTROL: open("fail-bad", "w")
say(collections.Counter(side_by_side(lambda i: put("hot").status, range(10000))))
def handled():
    return sum(n for k, n in metrics(8180).items() if "notices" in k and re.search("parked|delivered|full", k))
until(lambda: handled() >= 10000, 200, "the feed", 1)
assert subscribe("good", "http://127.0.0.1:9001/good").status == 201
time.sleep(2); before, began = lost(8080), time.time(); say("the feed has caught up", before)
def write(i):
    time.sleep(max(0, began + i / RATE - time.time()))
    meta = {"tags": {"t": [f"T{time.time()}T"]}}
    return (put(beside[i % len(beside)], meta, {"b": "x" * SIZE}) if i % 10 else put("hot", meta)).status
statuses = collections.Counter(side_by_side(write, range(RATE * SECONDS))); written = statuses[201] + statuses[204]; say(statuses)
def lags():
    return {m[1]: n["at"] - float(m[1]) for n in heard("good")[::-1] if (m := re.search(r"T([\d.]+)T", n["body"]))}
count = -1
while count != (count := len(lags())) and count < written and time.time() < began + SECONDS + 45: time.sleep(6)
waits = sorted(lags().values())
verdict(count >= written, f"the sound callback got {count} of {written}; median lag {waits[count // 2]:.1f} s, longest {waits[-1]:.1f} s; lost: {dict(lost(8080) - before)}")
