# Suspicions about the operator's tools that led to no fix

Models that tested the tools, or read the documents, left these. The ones that showed are in `bugs/`.

| suspicion | what was tried |
|---|---|
| `rebalance`, `host remove` and `site` refuse a fleet that is merely slow | One host was frozen for 0.7 s of each second, and then for 2.5 s of each 2.8. Eight plans and two drains all succeeded. A host that is silent for over five seconds is still taken for down, and nothing is changed. A slow network was not tried, since the kernel had no `netem` |
| the steps after a theft end in a `restart` that refuses | It does while a revoked host keeps its slots, and must, or a group would be left with three voters. `SECURITY.md` now has the missing step |
| a key that is left in a second folder revives a retired authority | By reading, `begin` makes a new key unless `ca.pem` trusts the one that is left |
| nothing names `migrate` after a power cut in mid-upgrade | By reading, `status` names it for each latched group |
| a stand-in's port may be taken | By reading, `muster up` holds back that voter alone and names the port, and `site lose` waits for it |
| Nudsf: a callback that is slow once is shunned, and then loses notices as `full` | It hung for 3 s, and then took 250 ms for each of 150 notices of 20 kB a second. Of 6,000, 4,770 were parked, and all were delivered |
| Nudsf: a patch fails against the text that was PUT | It does, for a timer's `expires` with `.000+00:00`, and for an empty `subFilter`. But a patch applies to what a GET shows, and against that it is right |
| Nudsf: a block may be named `meta` | It is stored and read apart from the meta, which is always the first part |

Not tried: a split after an interrupted `host remove`, which `apply` should merge, and `TOOLATE` for the repeat of an `OWNER.FENCE` across a restore.

## Edited files

`muster apply` was given 59 variants of `fleet.toml`, `passwords`, `operators.pem` and `hints.key`, with other encodings, line ends and slips of typing. It accepted 36 and refused 23.
The accepted ones gave the same hosts, zones, users and operators as the originals. Two refusals called a damaged `operators.pem` the removal of a key, which is mended (`TestADamagedListOfOperatorsIsRefusedAndNotTakenForARemoval`).
A `passwords` with no final newline stays refused, since it may be half written.
