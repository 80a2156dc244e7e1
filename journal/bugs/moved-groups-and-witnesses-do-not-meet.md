# A group that had left its homes found neither its witness nor itself

**Found by** a review of witnesses, and of [an earlier fix](recover-finds-no-voter-that-has-moved.md).

**How it showed.** A group and its witness had both moved away from their addresses in `fleet.toml`. After a power cut the group waited for ever for a witness that was serving.
And if the five voters of the only group all restarted at new addresses, they did not find each other, and no command found them.

**Cause.** A process that has just started knew only home addresses, and only other data groups introduced moved processes.

**Fix.** A data voter keeps its witnesses' last addresses in `known-witnesses.json`. A process that is away from home says so on each link to a witness, which tells the group's other strays, and commands.

**Cost.** A small file, written without a sync when a witness's members change, and one frame on each new link of a moved process.

**Left.** If a group and its witnesses all take new names at the same moment, nobody has any address of the others. Correct `fleet.toml` then.
The rendezvous in `routes` now does the same job as `witnesslink/strays.go`, except in a fleet that is not yet enrolled, and could go once no such fleet is supported.

**Tests.** `TestAGroupAndItsWitnessThatHaveAllMovedMeetAfterAPowerCut`, `TestTheOnlyGroupRestartsAndIsFoundOnceItsVotersHaveAllMoved` and `TestTheOnlyGroupIsFoundThroughItsWitness`.

**What is left has no fix inside Muster.** A process can dial only the addresses in its files, and nothing answers at any of those. The files are the same wherever the others have gone, so the first message needs a name that somebody else keeps current.
Another model checked that, and moved it to [the limits](../../docs/limits.md#voters-that-all-take-new-names-at-once). The remedy had never been run, and also takes `apply --force` and a restart. `status` now says so.
