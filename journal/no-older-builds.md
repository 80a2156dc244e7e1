# Running beside one older release only
<!-- topic: the protocol -->

## The problem

Every build could share a fleet with all three before it. A review counted about 1,000 lines in 75 files that served only that, and nine known issues had a case
that needed an older voter. Each rule of marks and aliases existed in a strong and a weak form, and the weak one was what a thief would ask for.

## Options

| option | outcome |
|---|---|
| require that every group has *used* level 4 | Impossible. The level rose only on use, and a fleet that 939c3e24 had made and filled was at level 2 or 3 |
| an offline tool that rewrites old disks | Not needed. Folders of all four releases open as they are, and the readers must stay anyway, since 939c3e24 itself writes levels 1 to 3 |
| refuse in the TLS handshake between peers | Not built. It cannot see a 939c3e24 that is pinned to a lower level |
| exit on meeting an older build | Not built. One stale pod, or one forged claim, would end a healthy voter |
| **never be a member of one roster with it, and log level 4 unasked** | Chosen (`voter/outdated.go`) |

A leader refuses an outdated claimant, a claimant joins no roster with an outdated voter, and a roll call that has one stops at the recheck. So a rolling upgrade that skips
939c3e24 stops at its first voter, which never becomes ready and says why. The folder of a stopped fleet opens straight from any release, as `test/stored` checks.

Level 5 is different: it closes the way back to 939c3e24, so no leader takes it unasked. A new fleet gets it from the order that forms it. A grow or a recover gives it
to a group only if every other group has it, or adding a group in the middle of an upgrade would have closed the way back.

## What it costs

- Logging level 4 closes the way back to 6876a3c as soon as this build leads.
- Five copies that only an outdated leader has refused store no refusal, since that leader may have been deposed. They never say `refused`, and are then like
  copies that met no leader at all, which marks must catch. Refusals of that kind that 939c3e24 has stored still count.
- Holders always sign, and nothing unsigned is believed. A group whose holders are outdated therefore saves no writes.
