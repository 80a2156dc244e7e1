#!/usr/bin/env python3
"""A record gives up a unique value through a gateway of 85a9e87a, and another record takes it through a new one.
The two gateways then show different ETags for the first. With --control nobody takes the value."""
from gateway import *
init(1)
Voters().form()
gateway(8080)
spawn([os.environ["RELEASES"] + "/muster-85a9e87a", "udsf", "--addr", ",".join(toml()["voters"][0]), "--listen", "127.0.0.1:8081", "--storage", "core/amf"], "old.log")
until(lambda: listening(8081), 20, "the old gateway")
unique = {"schemaId": "s", "tags": {"u": ["1"]}}
assert call("PUT", "meta-schemas/s", {"schemaId": "s", "metaTags": [{"tagName": "u", "keyType": "UNIQUE_KEY"}]}).status == 201
assert put("r", unique).status == 201
assert put("r", port=8081).status == 204
assert CONTROL or put("heir", unique).status == 201
etags = [call("GET", "records/r", port=port).headers["ETag"] for port in (8080, 8081)]
verdict(etags[0] == etags[1], f"the new gateway and the old show {etags}")
