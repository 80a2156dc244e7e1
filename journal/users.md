# Users
<!-- topic: users and keys -->

One password opened every session, and every voter held it, because the sweeper and the courier logged in with it.
So the Secret of any one of 2,000 pods opened the whole fleet. [docs/operate/users.md](../docs/operate/users.md) says what replaced that.
The options below were weighed by argument, and only the chosen ones were built.

## Where users are kept

| option | for | against |
|---|---|---|
| in each group's log | a removal is durable and ordered | 400 copies change one by one; a latched group cannot be changed, yet its status needs a login; `recover` and a restore would bring removed users back; a new log format |
| spread by gossip, signed by the operator | no copying | voters' folders are read-only on Kubernetes, so a restart forgets a removal until it hears of it again |
| **a file that voters follow** | certificates already travel this way, under `muster up`, on hosts and in Secrets | a voter with an old file admits a removed user |

The file won. Its weakness is made visible: a voter's status has a digest of the users that it enforces, and `muster user`
names the voters that differ. The file is JSON because a JSON file that is cut short does not parse. A list of lines that was cut
before a user's prefixes would give that user every key.

`credentials/passwords` stays where it was, since clients' scripts read it. If a voter has both files, that one decides the default
user's passwords. With the opposite rule, deleting a line from it by hand would silently stop revoking anything.

## Filtering pages

The first plan was to drop other users' keys from a page in the front end, which would have left the store alone. It leaks.
`SCAN 0 MATCH amf:imsi-1* COUNT 1` ends its page at the first match, so the cursor says whether there is one even if the key is not shown,
and a user could spell out every key a character at a time. `SESSION.LIST` would do the same for owners and tags. So a read carries the
prefixes into the store, which skips a record before it tries any filter. Reads are not logged, so no format changed.

Expiry events are filtered in the same way, and so a page can be empty although its cursor has moved. The Go client acknowledged only
pages with events, and would have stopped for good behind 1,024 events of other users. The voter could acknowledge such a page itself, but then
a read would destroy events, which another user of that consumer may need. So clients acknowledge every new cursor.

## Aliases and consumers

An alias could be judged only by the key that it points to. But then any writer could take `ip:10.45.0.7` for a session of its own, and so
block its real owner or capture its look-ups. So the alias must have one of the user's prefixes, and so must its key. A reservation for another
user's key gets `NOPERM` and not null, because after `EXISTS` a null tells a client to try again, for ever.

Consumers could have had a hidden namespace for each user. Then moving a consumer from the default user to a named one would lose its place.
One rule for keys, aliases and consumers is also easier to state. It covers remembered replies as well, since an `ID` belongs to a key, to a consumer's name,
or to the anchor of a `SESSION.ATOMIC`. That is why this one anchor is checked.

## Voters' own logins

Client certificates would have served only where there is TLS, and a fleet may need a password without it. So each part derives
a password from a key that it already has, and existing fleets need no new secret. The sweeper has two logins: only the one from its group's key can list
reservations, or else any pod's Secret would list the fleet's aliases and keys. What is left is in [SECURITY.md](../SECURITY.md).

## A removed user on loopback

Where no password is needed, `AUTH` accepted any name and password. A removed user's client would then have reconnected as the default user,
and gained every right. So a fleet that has ever had a named user refuses unknown names, unless they come with the default user's password.

## What it costs

`go test ./internal/serve/frontend -run xxx -bench SteadyLoad -benchtime 2000x -count 6 -cpu 1` times parsing, the store and the reply, with no
socket or disk. It was run 20 times for each row in turn, on a 32-core Xeon that was overloaded with other work, so the lower figures say most.

| ns for a command | least | lower quartile | median | most |
|---|---|---|---|---|
| the commit before users | 691 | 800 | 1,191 | 1,811 |
| the default user | 694 | 823 | 1,127 | 2,038 |
| a user whose keys match the last of its three prefixes | 784 | 831 | 1,079 | 1,646 |

In a profile of the last row, checking prefixes is 1.3% of the time. An operation costs a group [12 µs in all](runs/first-benchmarks.md), so even the
largest difference in the first column, 93 ns, is under 1% of the main job. No paired run of a whole fleet was made.

## Trying it from the documents

`redis-cli`, redis-py and ioredis worked as a limited user at the first try; the tests use go-redis and rueidis. Two things were confusing.
`EXPIRED.SUBSCRIBE x billing` got "no prefix covers "billing"", which did not say that a consumer's name needs one too. And in a folder
with no credential, `muster status` said that the voters did not answer. It now asks them anyway, and passes on what they need.
