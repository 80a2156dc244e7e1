#!/usr/bin/env python3
"""Promise 161. A group is recovered on disks from before a subscription, which survives in another group.
Writes that are made afterwards must be heard of. With --control the disks are from after the subscription."""
from gateway import *
G = int(os.environ.get("GROUP", 2))
init(3)
v = Voters().form()
mock(); first = gateway(8080)
def name_in(group, path): return key_in(group * 5462 + 1, group * 5462 + 5400, "udsf:core/amf/" + path).rsplit("/", 1)[1]
sub, group = name_in((G + 1) % 3, "subs-to-notify/s"), five(f"g{G}")
if CONTROL: subscribe(sub)
v.kill(*group); sh(f"mkdir old; cp -a fleet/data/g{G}-s? old/", check=True); v.start(*group)
muster("status", "--wait", "60s", check=True)
assert subscribe(sub).status in (200, 201)
put(name_in(G, "records/before"))
until(lambda: heard(sub), 10, "a notice")
kill_tree(first)  # a gateway reopens the feed every 10 s, so a running one hides the bug if that falls within the outage
v.kill(*group); sh(f"rm -rf fleet/data/g{G}-s?; cp -a old/* fleet/data/", check=True); v.start(*group)
until(lambda: "--confirm" in muster("recover", "--group", G)[1], 40, "a plan", 1)
time.sleep(3)
confirmed("recover", "--group", G)
gateway(8080)
began, saved = time.time(), {}
for i in range(100):
    name, counted = name_in(G, f"records/after{i}-"), lost(8080).total()
    if put(name).status == 201:
        saved[name] = round(time.time() - began, 2), counted
    time.sleep(0.01 if i < 50 else 0.2)
time.sleep(5)
text = "".join(n["body"] for n in heard(sub))
unheard = [when for name, when in saved.items() if name + '"' not in text]
print(open("udsf8080.log").read()[-1500:])
verdict(not unheard, f"{len(unheard)} of {len(saved)} later writes made no notice; (seconds, losses counted before) {unheard[:1] + unheard[-1:]}; counted in all: {dict(lost(8080))}")
