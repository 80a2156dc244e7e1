# Consumers that wait, and a sweeper that counts

- `sweeper.TestUnusedReservationsStayAFractionAtAnyChurn` modelled the pacer, and went with it. `TestWorkFollowsWhatThereIsToFree` models the new rule, which lets [more stay unused](../many-clients.md#the-sweeper-counts) in a large fleet. The tests on real voters are unchanged.
- `frontend.TestNoCommandTakesANameOutsideThePrefixes` expects `EXPIRED.NOTIFY` to need the role `write`, though it changes nothing.
- `hostile.TestEveryCommandIsSentInAValidForm`: it sent every write with one `ID`, which a command that always has an `ID` was rightly refused. Each write now has its own, as in the attacks.
- `TestTheUnitUnderSystemd`: its hosts had their loopback interfaces down, so two voters on one host could not reach each other. `host remove` then waited for ever if a leader shared a host with a holder of its marks. Every host now has that interface up. No step or limit has changed.
- `server.TestAFloodOfHandshakesIsTurnedAwayAndAProbeIsNot`: it made one handshake at a time until one was refused, which takes over 50 a second. Under the race detector on a busy machine it ran for minutes. It now makes 32 at a time, with the same bound, and probes at the first refusal as before.
