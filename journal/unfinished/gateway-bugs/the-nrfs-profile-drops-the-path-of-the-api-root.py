#!/usr/bin/env python3
"""--api-root has a path, as behind an ingress that routes by it. References and Locations have that path, but the profile at the NRF has no
apiPrefix, so a function that discovers the gateway builds another URI. --control gives a root with no path."""
from rig import *
Fleet(1); spawn([build("nrf")], "nrf.log"); await_port("127.0.0.1:8000")
root = "http://127.0.0.1:8080" + ("" if CONTROL else "/udsf-a")
g = Gateway(8080, "--nrf", "http://127.0.0.1:8000", "--api-root", root)
location = g.put("r").headers["Location"]
profile = json.loads(until(10, lambda: re.search(r"PUT 201 (.*)\n", open("nrf.log").read()))[1])
s = profile["nfServiceList"]["nudsf-dr"]; e = s["ipEndPoints"][0]
found = f"{s['scheme']}://{e['ipv4Address']}:{e['port']}/{s.get('apiPrefix', '').strip('/')}".rstrip("/")
verdict(found == root, f"the NRF leads to {found}, and a Location is {location}")
