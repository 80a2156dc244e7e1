#!/usr/bin/env python3
"""Three voters of a group restart. A gateway that has written 20,000 records goes on answering 503 under a steady load.
In the control, another gateway has made those writes."""
from gateway import *
init(1)
v = Voters().form()
gateway(8080), gateway(8081)
side_by_side(lambda i: put(f"r{i}", port=8080 + CONTROL), range(20000), 32)
replies = []
def load():
    while True:
        threading.Thread(target=lambda: replies.append(call("GET", "records/r1", headers={"3gpp-Sbi-Max-Rsp-Time": "1000"}).status), daemon=True).start()
        time.sleep(0.02)
threading.Thread(target=load, daemon=True).start()
v.kill(*five("g0")[:3])
v.start(*five("g0")[:3])
muster("status", "--wait", "60s", check=True)
began = time.time()
replies.clear()
until(lambda: replies.count(200) >= 25, 120)
took = time.time() - began
verdict(took < 5, f"in the {took:.0f} s since the group came back: {dict(collections.Counter(replies))}")
