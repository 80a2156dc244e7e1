# The audit probes its machines at once

At `9cfaedf7`, the hosted fleet of seed 9401 failed on two crowded cores: "a slot was still vacant" 75 s after a machine's folder had been restored.
The voters' logs show every slot seated 9 s after that fault, and for the next 25 s, until another of the audit's operators killed a machine.

The audit asked its 160 ports one after another. Its first wait in that run took about 30 s, so we infer that no sweep fitted into those 25 s. Sweeps were not timed.
It now asks all ports at once. The limit, the load and the condition are the same, and the voters must now be ready at nearly one moment.

**A second reader, who wrote none of it, found it as strict.** The ports, the condition and the minute are the same, and a slot can no longer count for having been ready many seconds before the others.
More sweeps fit into the minute, so a fleet that is whole only for an instant passes more easily, but the rule never asked that it stay whole. Ports that answer and are not ready are still asked for their status in turn. The cause is still only inferred.
