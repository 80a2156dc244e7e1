# A quick restart does not wait for receipts to stop
<!-- topic: the protocol -->

## The problem
A roll call waited until the witnesses had given no receipt for 1.5 s, and surveys backed off meanwhile. So five voters that restarted at once took 2.4 to 4 s in the simulator, where marks had allowed 0.4 s.

No saved write depends on that wait. It keeps three fresh copies from fencing their idle originals, when a duplicated address makes those look dead.

## What was tried
1. **Skip the wait if probes show a majority dead.** A restart took 0.15 s. But probes are just what a duplicated address deceives, and that is the case of `TestCopiesBeginNoRollCallWhileTheirOriginalsGetReceipts`. It is now a mutant.
2. **Also ask whether the witnesses still have the connections that got the receipts.** A killed process's sockets close, and a live original's do not. To deceive both takes a duplicated address, and a reset at each witness since its last note. An election at each already hides as much.
3. **Do that for each slot,** and ignore a slot whose voter has answered the survey. Otherwise two survivors hold up the three that restart. This was kept. A reply to a note is one byte longer.

The third at first counted a learner that had answered as running, and still waited in 2 seeds of 30.

Two ideas were not built. A note every 100 ms would allow a short wait, at ten times the idle traffic, and a brief stall would then pass for death. Signed shutdown notices cannot be wrong, but `kill -9` leaves none.

## Slow witnesses
A survey's timeout doubles with each late answer, but the gaps between surveys grew too. A late answer from a witness that the last survey lacked now brings the next one forward.

| five restart, in simulated seconds | before | after, in 45 restarts |
|---|--:|--:|
| nothing else is wrong | 2.4 to 4 | 0.12 to 0.24 |
| each witness's leader is 3 s away | | 0.12 to 1.2 |
| a round trip to the witnesses takes 6 s | about 45 | 36.8 to 39.2 |

Those are of option 1. `TestAnHonestRestartNeedsNoOperatorHoweverSlowItsWitnesses` holds the final code to 0.4, 2.4 and 40.4 s.
Three voters restart in 0.5 to 0.9 s with their leader among them, and otherwise in 1.9 s, of which the leader takes one to step down.

## What remains
- The wait stays after a power cut, which closes no socket, and with `roll_call = "fenced"`, which makes no probes.
- A founder reads each record again after taking it. Leaving that out would save one round trip of four.
