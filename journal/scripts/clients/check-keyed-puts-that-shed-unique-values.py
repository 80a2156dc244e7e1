#!/usr/bin/env python3
"""A PUT that fits only once the old unique values are released is made once, whatever its conditions and however often it is repeated."""
from gateway import *
init(3); Voters().form(); gateway(8080); gateway(8081)
r = call("PUT", "meta-schemas/s", {"schemaId": "s", "metaTags": [{"tagName": t, "keyType": "UNIQUE_KEY"} for t in "abc"]}); assert r.status == 201, r
many = {f"t{i}": ["v"] for i in range(30)}
for n, (schema, condition, racing) in enumerate((s, c, r) for s in (0, 1) for c in ("", "*", "etag") for r in (1, 8, 8, 8)):
    name, unique = f"r{n}", {"schemaId": "s", "tags": {t: [f"{t}{n}"] for t in "abc"}}
    first = put(name, unique); assert first.status == 201, first
    headers = {"If-Match": first.headers["ETag"] if condition == "etag" else "*"} if condition else {}
    send = lambda i: put(name, {"tags": dict(list(many.items())[schema:]), **({"schemaId": "s"} if schema else {})}, headers=headers, key=f"k{n}", port=8080 + i % 2)
    replies = side_by_side(send, range(racing)); freed = put("o" + name, unique).status
    put(name, {"tags": {"later": ["x"]}}) if n % 2 else call("DELETE", "records/" + name)
    replies += [send(0), send(1)]; now = call("GET", "records/" + name)
    seen = {r.headers.get("ETag") for r in replies} - {None}  # the repeat of a write that has read has none
    check(305, f"{schema} {condition} {racing}", len(seen) == 1 and all(r.status == 204 for r in replies) and freed == 201 and ("later" in now.body if n % 2 else now.status == 404), (seen, freed, now.status))
finish()
