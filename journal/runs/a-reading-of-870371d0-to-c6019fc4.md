# A reading of the changes from 870371d0 to c6019fc4

A reader who wrote none of them looked for lost writes, wrong answers, hangs, races and leaks. No load was run.

| change | what was checked | result |
|---|---|---|
| snapshots keep fewer old records; loading and checkpoints | Both readers copy a record before they ask for the next. Compaction still uses the stricter test of sharing, so it never empties a slab with a retired block. The tests of views and tables, under the race detector | nothing found |
| notes leave out entries; 16 rounds | The witness refuses a note that begins past its record's end, so a receipt still covers all before it. A gap resets the cursor | nothing found, by reading |
| a founding from before a shrink; a founder that stops | An inferred grant has the census's greatest bar, which counts closed records. A pledged one need not | [a stale pledge could stop a grow](../bugs/a-stale-pledge-stops-a-grow.md) |
| the client's held calls | Closing, rerouting, cancelling and expiry each reach them, and a write in doubt still ends as unknown. Its throttle's tests five times under the race detector | one lead, below |
| the test for overload | It decides only when the budget is cut. The full budget still bounds what is in flight | nothing found, by reading |
| small pages | Every early end of a page sets a cursor, and both replies carry it | nothing found, by reading |
| Nudsf | The tags of every decoded type, every use of a part's nonce, and the shared writes | [the NRF's timer was ignored](../bugs/a-gateway-ignored-the-nrfs-heartbeat-timer.md) |
| repeats of `upgrade` and `resize` | A grow was resumed with real processes | [the known gap is closed](../bugs/a-repeated-grow-wrote-no-join-file.md) |
| sizing | `init` with 18 sets of flags, most of them negative, zero or huge. A grow on Kubernetes keeps extra pairs of witnesses. By reading, a folder without `volume_gib` keeps its old size | each refusal was clear and took under 0.1 s |
| witnesses' ports | A search of pages, scripts and tools for the old numbers | none left |

**Leads, not followed.**

- While all of a group's calls are held back, the client does not count it as late. If it is then dialling a silent voter, it may not search again until that dial times out. This would cost time only.
- `init --groups 6 --witness-pairs 3 --base-port 1050` is accepted, though its witnesses' ports go below 1024.
