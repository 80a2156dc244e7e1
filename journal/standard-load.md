# The standard load, and the floor

## The problem

The whole fleet held a write p99 of 12 ms when each group was called by one client. An outside trial found no real network function that works that way, and measured 17.5 ms with 250 clients that each called every group.
Our load also had no aliases or expiry events, which every real session has, and whose costs grow with groups times clients. So we had been tuning for a load that nobody sends.
[The benchmarks](../docs/benchmarks.md#using-muster-bench) describe the load that replaced it.

## Choices in the load

- **A key gets new aliases each time that it is created.** With fixed ones, the generator would reserve them again within a second, and the sweeper would have almost nothing to free.
  They are named after the stamp of the create. The ledger keeps that stamp with the key's state, so a look-up is judged exactly as a read is, and every read checks the aliases.
- **All clients consume under one name.** A group allows 64 names, and each name gets every event, so 200 names are impossible, and 64 would deliver 64 copies of 4,000 sessions a second.
  An event can therefore go to another machine than the one that wrote the session. Each machine checks that the session in an event is intact, and for its own keys that the event is neither early nor stale.
  It also saves a fingerprint of each session that must expire and of each event, and the merge of all results checks that none is missing.
- **A rate counts commands, but not the consumers'.** Otherwise a client that stopped polling would be given more of the other work, and before and after could not be compared.
  A call of several commands takes that many arrivals from the schedule.
- **A create with aliases is never repeated by the generator,** since the Go client lets its caller choose no ID for one. The client's own retries still apply.
- **The voters' metrics are read before and after the measurement.** They used to be read during it, and the trial took that for part of the tail.

## The floor

The floor is the same clients and load, on the same machines, against servers that listen where the leaders would and reply at once (`internal/lab/bench/floor`). They keep sessions in the real state machine, so every answer is still checked.
It replaces a bare UDP round trip as the measure of what the machines allow: that carried none of the load's packets, and left out the client's own delays.
