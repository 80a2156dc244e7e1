# Who checks a Nudsf schema after a loss
<!-- topic: sessions and commands -->

A loss can leave [a record with a unique value and no alias](bugs/after-a-loss-a-unique-key-was-taken-twice.md). The options were judged by reading, and only the last was built.

| option | verdict |
|---|---|
| the restore marks the schema of each alias that it takes | it misses a record that never had the alias, and a schema that has gone back |
| every loss marks every schema for good | each new unique value would search every group for ever |
| the gateway checks when its feed reports a gap | writes come before that report, and a feed that overflows would set it off too |
| the restore and the repair judge each record themselves | it is exact, but they would have to decode schemas, and a restore would read the backup once more |
| they mark every schema, and a gateway removes the mark once it has listed the items | chosen. They need to know only a schema's key, and the gateway had the listing already |

The mark is not the repair's lasting one. The repair sets that just before it takes an alias, so a check in between would find nothing and remove it.
