# A tester of shared hosts

A model that had not written the code tested the latch of witnesses that share their groups' hosts, and read three proofs.

## Runs

[Five ways to lose a write](../bugs/a-restart-cleared-the-latch-of-shared-hosts.md#five-ways-to-forget-a-split) were found and mended. Every scenario of shared hosts then passed 40 seeds.

| tried | outcome |
|---|---|
| two hosts lose power, and the other three 0, 0.5 or 1 s later (simulator, one seed each) | restarts |
| the same, 1.4 to 3 s later | latches. The manual had said two seconds |
| three of five real hosts get SIGTERM in turn, under a checked load | restarts |
| three voters of a witness are killed, on loopback and on one host, with sharing accepted (real processes) | restarts |
| a replayed notice (read) | it names one boot key, and counts only for the voter that the best log seats |
| `--not-restored` beside running clones (read) | voters that could be a quorum unseen must still be named in `--dead`, and the plan's ID covers the records' fate. Beyond that, a false word loses writes, as the flag says |

## The proofs in the limits

- **A failure that a loss voids** holds. The first run needs a later change of leader too, and enough later entries that no tail reaches back, so that the records agree as well as the logs.
- **A log's last second** holds, but claimed too little harm. A stamp that is missing or bad says nothing, so the loss can then be longer. A power cut may tear the stamp, which is overwritten in place, so the proof covers that, and the limit now says it.
- **A crash of three shared hosts** holds. It had left out a power cut while two hosts are down, which latches too, by the same two runs.

## A mutant that survived

"A barred directory keeps out only the process that barred it" survived because its scenario let the second process be refused, and write a bar of its own. In `TestAProcessThatWasNeverRefusedHeedsTheBarOfAnother` it hears no refusal, and the mutant is caught.
