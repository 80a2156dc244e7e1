# Runs of the drills

[The drills](../../docs/evidence/drills.md) mistreat a fleet of real processes under load.
On a 32-vCPU Xeon 2.3 GHz virtual machine, with ext4 on a virtio disk, shared with other work. Each row is `muster drill NAME --seed 1`. The last row ran at commit b023366, and the others side by side on 11 cores, at commit 368a6e6.
At those commits the drills did not yet have the shared names, the changing addresses or the moves of hash slots that they have now. [The journal](../drills.md) has the earlier runs, the failures among them, and the broken builds that show that these checks can fail.

| drill | length | faults | saved writes | operations checked | probes | incarnations | verdict |
|---|---|---|---|---|---|---|---|
| `pause` | 7.9 min | 10 | 511,603 | 974,716 | 47,408 | 25 | held |
| `drain` (100 voters) | 22 s | 2 waves of 15 | 16,680 | 40,770 | 12,692 | 154 | held |
| `disks` | 56 s | 27 | 15,085 | 47,149 | 5,527 | 36 | held |
| `majority` | 117 s | 34 | 20,272 | 62,480 | 9,826 | 76 | held |
| `network` | 59 s | 10 | 10,453 | 32,363 | 4,953 | 7 | held |
| `random --for 20m` | 20.6 min | 718 | 836,742 | 2,044,391 | 350,341 | 456 | held |
| `random --for 30m` | 30 min | 983 | 1,155,698 | 2,801,830 | 476,760 | 663 | held |

The five scripted drills held at b023366 and 350a30b too. The random drills played 46 and 64 storms, and each played all 47 scenes. In the shorter run, the longest gap in
writes was 14 s. For five minutes of the longer run, another fleet of 2,000 voters crowded the machine, and a group went
as long as 77 s without a write. [The journal](scale-first-release.md) has the drain of 300 voters out of 2,000. `go test ./test/drills` plays every scene with short faults.

A voter has no hooks for tests. The pause drill freezes it when a line appears in a log, and records how far the handoff had really got, both in the frozen voter and in the rest of its group:

| step aimed at | a frozen leader had applied | its group had applied | a frozen follower had applied | its group had applied |
|---|---|---|---|---|
| replace | replace | replace | no step | replace |
| admit | admit | admit | replace | admit |
| retire | admit | retire | admit | retire |
| seat | admit | seat | admit | seat |

So at retire and seat it woke without knowing that it had been retired. By then a leader has handed leadership away, as the design asks.
