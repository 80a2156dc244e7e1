# Hashes, lists and feature level 3

- `TestARollingUpgradeAndARollbackUnderLoad` went from the level before the newest to the newest, with `MSET` as the new command. It now runs twice, with the same steps: from level 1 to 2 with `MSET`, and from 2 to 3 with `HSET`.
- `test/hostile` derives an attack from its seed and the table of commands, which has grown. So a seed now names another attack. The default run still has one attack for each command, the old commands have their old targets, and no limit has changed. Its helpers now also clear away a key that is a hash or a list.
- The comparison with Redis has about twice as many shapes of command, so it sends twice as many commands. It sets a key before `GETEX` with `SET` in place of `SETNX`, since that key may now be a hash, for which Redis reports the type before a bad time.
`client.TestCloseFailsCallsInProgress` now wants `ErrClosed` of a later call, where it wanted `ErrUnavailable`. Tests that used `Client.Redis` use `goredis.New`, with the same settings.
