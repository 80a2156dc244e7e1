#!/usr/bin/env python3
"""Backs up a storage under load, and restores it beside two gateways: in place, and after a grow and a shrink.
Searches must match a model, and unique keys, notices, serials and timers must work afterwards."""
from gateway import *
init(3)
v = Voters().form()
mock()
gs = {p: gateway(p, "--nrf", "http://127.0.0.1:9001") for p in (8080, 8081)}
def settled(f): return until(lambda: (r := f()).status not in (503, 504, 0) and r, 30, "an answer")
VALUES = ["", "a", "b", "{", "}", "{}", "{a}", "a}{b", "é", "x" * 1000, "\0", "*", "a b"]
names = [f"r{i}" for i in range(60)]
port = lambda: random.choice(list(gs))
def meta():
    tags = {t: random.sample(VALUES, random.randint(1, 2)) for t in ("supi", "guti", "t") if random.random() < .7}
    return {"schemaId": "s", "tags": {**tags, "u": [str(random.randrange(80))]}} if random.random() < .6 else {"tags": tags}
def churn(stop):
    while not stop.is_set():
        r = put(random.choice(names), meta(), port=port()) if random.random() < .8 else call("DELETE", "records/" + random.choice(names), port=port())
        statuses[r.status if r.status != 500 else r.body] += 1
def expression(depth=0):
    x = random.random()
    if x < .35 and depth < 3: return {"cond": random.choice(["AND", "OR"]), "units": [expression(depth + 1) for _ in range(random.randint(1, 3))]}
    if x < .5 and depth < 3: return {"cond": "NOT", "units": [expression(depth + 1)]}
    if x < .56: return {"recordIdList": random.choices(names, k=3)}
    if x < .62: return {"op": "GTE", "tag": "", "value": ""}
    return {"op": random.choice("EQ EQ EQ EQ NEQ GT GTE LT LTE".split()), "tag": random.choice(["supi", "guti", "t"]), "value": random.choice(VALUES)}
def matches(e, name, tags):
    if "cond" in e: return {"AND": all, "OR": any, "NOT": lambda l: not l[0]}[e["cond"]]([matches(u, name, tags) for u in e["units"]])
    if "recordIdList" in e: return name in e["recordIdList"]
    have, x = tags.get(e["tag"], []), e["value"]
    return not e["tag"] or (x not in have if e["op"] == "NEQ" else any({"EQ": h == x, "GT": h > x, "GTE": h >= x, "LT": h < x, "LTE": h <= x}[e["op"]] for h in have))
def examine(when):
    began = time.time()
    for i in range(12): settled(lambda: put(f"after{i}", {"when": when}, port=8080 + i % 2))
    for i in range(12): settled(lambda: call("DELETE", f"records/after{i}"))
    state = {n: json.loads(r.body) for n in names if (r := settled(lambda: call("GET", f"records/{n}/meta"))).status == 200}
    wrong = []
    for e in [eq(t, x) for t in ("supi", "guti") for x in VALUES] + [expression() for _ in range(300)]:
        r = settled(lambda: call("GET", "records", filter=e, port=port()))
        got = {u.rsplit("/", 1)[1] for u in json.loads(r.body)["references"]} if r.status == 200 else set() if r.status == 204 else r
        if got != {n for n, m in state.items() if matches(e, n, m.get("tags", {}))}: wrong.append((str(got)[:150], e))
    check("160,304", when + " searches", not wrong, (len(wrong), sorted(wrong, key=lambda w: len(str(w[1])))[:2]))
    unique = [m["tags"]["u"][0] for m in state.values() if "schemaId" in m]
    got = collections.Counter(settled(lambda: put("rival", {"schemaId": "s", "tags": {"u": [u]}})).status for u in unique)
    call("DELETE", "records/rival")
    check(168, when + " unique", len(set(unique)) == len(unique) and set(got) == {409}, (len(unique), len(set(unique)), got))
    def news():
        top, count = {}, 0
        for n in heard("all"):
            name = re.search(r'records/(\w+)"', n["body"])[1]
            if int(n["serial"]) > top.get(name, 0):
                top[name], count = int(n["serial"]), count + (name.startswith("after") and n["at"] > began)
        return count
    until(lambda: news() == 24, 15, every=1); time.sleep(2)
    check("161,301", when + " notices", news() == 24, (news(), lost(*gs)))
    check(300, when + " timers", all((s := [int(n["serial"]) for n in heard(t)])[-1] == max(s) and heard(t)[-1]["at"] > time.time() - 3 for t in ticks))
call("PUT", "meta-schemas/s", {"schemaId": "s", "metaTags": [{"tagName": "u", "keyType": "UNIQUE_KEY"}]})
subscribe("all")
ticks = [f"t{i}" for i in range(6)]
for t in ticks: call("PUT", f"{TIMERS}/{t}", {"expires": instant(1), "periodicRepetition": 1, "callbackReference": "http://127.0.0.1:9000/" + t})
statuses = collections.Counter()
for size in 3, 5, 2:
    stop = threading.Event()
    threads = [threading.Thread(target=churn, args=(stop,), daemon=True) for _ in range(4)]
    for t in threads: t.start()
    for i in range(6): put(f"brief{size}{i}", {"ttl": instant(6), "callbackReference": f"http://127.0.0.1:9000/brief{size}"})
    time.sleep(2)
    muster("backup", "--to", f"backup{size}", check=True)
    stop.set()
    for t in threads: t.join()
    if size != 3: resize(v, size)
    say(tail(confirmed("restore", "--from", f"backup{size}"), 3)[:300], statuses)
    until(lambda: len(heard(f"brief{size}")) >= 6, 10); time.sleep(1)
    check(161, "expiries", len(heard(f"brief{size}")) >= 6, len(heard(f"brief{size}")))
    examine(f"restored{size}")
check(306, "heartbeats", all(metrics(p + 100).get("muster_udsf_registered", 1) for p in gs) and heard("nnrf-nfm")[-1]["at"] > time.time() - 2)
finish()
