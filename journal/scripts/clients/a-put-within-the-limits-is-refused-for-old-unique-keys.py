#!/usr/bin/env python3
"""Promise 305. A PUT of 30 tags gets 413 if the record that it replaces had three unique values. With --control that had no schema."""
from gateway import *
init(1)
Voters().form()
gateway(8080)
assert call("PUT", "meta-schemas/s", {"schemaId": "s", "metaTags": [{"tagName": "u", "keyType": "UNIQUE_KEY"}]}).status == 201
assert put("r", {"tags": {"u": ["1", "2", "3"]}, **({} if CONTROL else {"schemaId": "s"})}).status == 201
r = put("r", {"tags": {f"t{i}": ["x"] for i in range(30)}})
verdict(r.status == 204, f"the PUT got {r.status} {r.body}")
