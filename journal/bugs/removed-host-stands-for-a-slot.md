# Without TLS, a removed host that booted again kept `recover` from making a plan

**Found by** the outside review of `6876a3c`.

**How it showed.** `status` showed the removed host in its old slot, and `recover` said that another slot had no process.

**Cause.** Only TLS enforced a revocation on the HTTP port. With no roster to go by, the lowest address stood for the slot. The voters refused that process, so its survey found nobody else.

**Fix.** A look refuses the answers of revoked hosts, and `status` says to switch them off. A survey that finds only the process that made it is tried again at the next slot.

**Cost.** A look reads `hosts.json`.

**Test.** `TestARemovedHostThatBootsAgainStandsForNoSlot`.

**A second reader** ran the first reproduction again, and it no longer showed.
