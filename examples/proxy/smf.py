"""An SMF's procedures through `muster proxy`, with plain redis-py. README.md says how to run it."""

import os
import sys

import redis

host, port, name, count = sys.argv[1], int(sys.argv[2]), sys.argv[3], int(sys.argv[4])
store = redis.Redis(host, port, db=int(os.getenv("DATABASE", 0)), password=os.getenv("PASSWORD"), decode_responses=True)
call = store.execute_command
first, heir = name + "-a", name + "-b"  # two instances


def establish(key, owner, seid):
    """Creates a session that has an address from the pool, and a SEID."""
    _, address, token = call("POOL.TAKE", "ips", key) or sys.exit("every address is in use")
    call("SESSION.CREATE", key, owner, "established", "ALIAS", address, token, "ALIAS", seid, "RESERVE")


def look_up(seid):
    """Returns the key and the fence of the session that has a SEID."""
    key, _, _, _, fence, *_ = call("SESSION.LOOKUP", seid)
    return key, fence


def consume(family, keys, key_of):
    """Returns once each of some keys has had an event. One may come twice."""
    while keys:
        cursor, missed, events = call(family + ".READ", "-", heir)
        if missed:
            sys.exit("events were dropped: a real function would now list its sessions")
        keys -= {key_of(event) for event in events}
        call(family + ".ACK", "-", heir, cursor)


keys = [f"pdu:{name}:{n}" for n in range(count)]
seids = [f"seid:{name}:{n}" for n in range(count)]
call("POOL.CREATE", "ips", "10.45.0.1", "10.45.255.254")
call("EVENTS.SUBSCRIBE", "-", heir, "PREFIX", f"pdu:{name}:", "HANDOVER")
call("EXPIRED.SUBSCRIBE", "-", heir)

for key, seid in zip(keys, seids):
    establish(key, first, seid)
for seid in seids:  # a report from the user plane names only the SEID
    call("SESSION.PATCH", *look_up(seid), "SPLICE", "END", 0, ", modified", "IFOWNER", first)
print(count, "sessions are established and modified")

call("OWNER.FENCE", "-", first, "HEIR", heir, "TTL", 600_000)
consume("EVENTS", set(keys), lambda event: event[4][0])
print(first, "is fenced, and", heir, "has heard of each session")

for key, seid in zip(keys[1::3], seids[1::3]):  # these leave, and newcomers get their SEIDs
    call("SESSION.DELETE", *look_up(seid), "IFOWNER", heir)
    establish(key + ":new", heir, seid)
for seid in seids[2::3]:  # these fall silent
    call("SESSION.TOUCH", *look_up(seid), 50, "IFOWNER", heir)
consume("EXPIRED", set(keys[2::3]), lambda description: description[0])
print("a third are released, and a third have expired")

call("EVENTS.UNSUBSCRIBE", "-", heir)
call("EXPIRED.UNSUBSCRIBE", "-", heir)
