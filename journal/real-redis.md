# Checking the commands against a real Redis
<!-- topic: Redis's protocol and programs -->

Muster has some of [Redis's plain commands](client-protocol.md), and programs expect the same replies from them.

We first checked the plain commands against our reading of Redis's manual, and an outside trial found many differences
([bugs](bugs/README.md)). `test.TestCommandsWorkAsInRedis` now sends the same fixed and random commands to Muster and to Debian's
`redis-server`, in both versions of the protocol. It uses a client of its own, because libraries hide the types of replies.
The differences that we keep are in that test too, so the list in [commands.md](../docs/reference/commands.md#differences-from-redis) cannot quietly go stale.

One difference was Redis's: its `DBSIZE` counts a key that has expired until something looks for it.

`EXPIRE`'s conditions could have been flags on the existing op. But an older voter ignores a flag that it does not know and
would silently hold another state, whereas it stops at an unknown kind of op. So each new behaviour is a new kind.
