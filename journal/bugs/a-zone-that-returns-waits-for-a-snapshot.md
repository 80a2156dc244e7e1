# A zone that had returned waited for another voter's snapshot

## How it showed
[On separate machines](../runs/the-carrier-on-separate-machines.md), a zone was cut off for 20 s during a drain. One group founded an era that elected nobody, and was down for 49 s.
That run's logs are gone. The cause below was found by reading, and gives the same symptoms in the simulator.

## The cause
The three slots that were left answered a roll call, and one of them was far behind. So its founding came as a snapshot. An era of three needs every vote, and elected nobody until that had arrived.
The zone's two voters had nearly the whole log, but could not help. They were absent from the era, only a leader could seat them, and a promiser answers every survey with "busy", so no other roll call could begin.

## The fix
A promiser that is being sent a snapshot gives up if its era cannot do without it, and a slot that was absent is heard for the first time. The next roll call has that slot, and elects a leader without the laggard.
Giving up was always allowed, so no rule of safety changes. In the simulator, with a snapshot of 20 s, the group has a leader 0.3 to 0.5 s after the zone's return, where it took 17.

It costs a second roll call, in which large voters read their logs again, and the part of the snapshot that had arrived. So a process does it once in an outage.
The first trial did it for any survey of an absent slot. One that had been there all along, on a superseded disk, would then have cost a roll call for nothing.

It was not run with real processes.

## Test
`sim.TestAZoneThatReturnsDoesNotWaitForALaggardsFounding`.
