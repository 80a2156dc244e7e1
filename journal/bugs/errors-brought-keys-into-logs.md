# Errors brought keys, aliases and owners into logs

**Found by** an independent tester of guards (a model), on real processes.

**How it showed.** The proxy logged a subscriber's key and both owners when a take-over's heir was fenced. `muster up` printed keys and aliases when it resumed a repair.

**Cause.** An error names the session for its caller, and a service logged it whole. [The gateway's fix](the-gateway-logs-a-sessions-key.md) had covered one word.
Reading found more: the gateway's unreadable records and bad callback URIs, the proxy's unknown commands, and two errors of a voter that loads a damaged snapshot or parcel.

**Fix.** Every error and reply that names such a thing quotes it. The proxy, the gateway, the sweeper, the Go client and a resumed repair log only through `config/redact`, which drops all that is quoted, from every attribute.
The voter's two errors give the hash slot. The proxy logs an unknown command only if it has just letters and dots.

**Not chosen.** A type for such strings would not survive `fmt.Errorf("%v")`, or a voter's reply. To filter a voter's whole log would hide the names of fleets and files, and its core logs no request.

**Cost.** Those services' errors also hide other quoted words. A resumed repair no longer says which session lost an alias. An operator's own `recover` and `restore` still do.

**Tests.** `proxy.TestTheLogHasNoKeyThatAnErrorQuotes`, `TestAServiceThatResumesARepairLogsNoSession` in `cmd/muster`, and those of `redact`.
The rig now searches each process's log for the recorder's and the benchmark's keys, aliases and owners, wherever it looks for crashes. So do the tests of the gateway and of programs behind the proxy.
