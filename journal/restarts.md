# How long a restart takes
<!-- topic: failovers and restarts -->

Unless said otherwise, figures are from a 32-vCPU Xeon virtual machine that had other work too. Some builds were measured before a rebase, so the commit named for them has a few more changes from elsewhere.

## A restart at 90,000 a second

The target is ready in 2 s, and `47451f2` took 2.4 to 4.1. A build with extra log lines showed where a follower's time went
(`go run ./tools/measure ready --rate 90000 --age 125s`; the first column had an age of 100 s). Seconds, for two and three restarts:

| step | before | no rests on a quick disk | and cheaper loading |
|---|--:|--:|--:|
| scan the directory, twice | 0.20, 0.22 | 0.19, 0.24, 0.23 | 0.28, 0.27, 0.25 |
| load the snapshot and replay the log | 0.58, 0.62 | 0.62, 0.75, 0.79 | 0.62, 0.58, 0.58 |
| write its own copy | 1.13, 1.42 | 0.56, 0.64, 0.58 | 0.77, 0.56, 0.63 |
| catch up | 0.58, 0.70 | 0.43, 0.53, 0.50 | 0.51, 0.46, 0.47 |
| **from start to seated** | 2.50, 2.96 | 1.79, 2.16, 2.10 | 2.16, 1.87, 1.92 |

- **Half of the copy was rest.** The writer slept for as long as each 256 KiB step had taken, to leave the disk to its neighbours. A step of under 1.5 ms
  cannot have delayed them by more, so it now earns no rest. On a crowded disk steps are slower, and the rests return by themselves.
- **Three tenths of the loading was page faults,** and over two fifths of that was second faults. A fresh page that is read before it is written is first mapped to
  the kernel's page of zeros, and then copied, with a flush of every processor's TLB. Go's check for a nil pointer is such a read.
- Whatever is saved early is saved again in catching up, since less has been written meanwhile.

The target was still missed. At 3d2710f, on an otherwise idle 32-vCPU EPYC, a follower was ready after 7.9, 2.6 and 3.7 s, and the leader after 2.6, 2.4 and 2.7.

Not built: keeping the old reply segments by hard link, which would save most of the copy, because a process must never depend on bytes that another may
reuse. Nor a larger catch-up budget, which the leader's clients would pay for.

### The restart that took 7.9 s

The first guess was the rests that a voter takes on a crowded machine, since on a busy 32-vCPU Xeon they made every restart take 7 to 8 s. But its logs showed
something else too: each of those voters loaded its whole log, and was then sent a snapshot. A quiet machine later showed the same in a restart of 7.3 s, with no rests.
The leader had dropped the entries that it needed, and there were three ways for that to happen (f36ad94):

- The leader kept entries for the dead incumbent for only 3 s, and the learner is silent while it reads its log. It now keeps them while that slot has a learner that is restarting.
- The learner's first answer, which says where its log ends, waited behind the copy that it was writing. Until then the leader took it to be up to date. That answer is a rejection
  and promises nothing, so it now leaves at once.
- Followers kept entries for only 3 s, so a change of leader lost them. They now keep them as long as the leader does while a voter is missing.

Two more changes (10d1e26): the copy prepares each step while the disk takes the one before, and a voter rests only if the machine has no two cores to spare.
`go test ./internal/protocol/replica -run x -bench Restart` times the steps alone. On the Xeon a scan took 0.07 s, loading 0.48 and the copy 0.42. Turning off the collector did not speed up loading.

On an otherwise idle 32-vCPU EPYC, in turn, with `go run ./tools/measure ready --rate 90000 --age 125s --hurry 2.5 --trials 1`:

| seconds until ready | before f36ad94 | with these changes |
|---|---|---|
| a follower | 7.3, 2.8, 2.4 | 1.9, 2.2, 2.1 |
| the leader | 2.5, 2.4, 2.5 | 1.9, 2.1, 1.9 |
| all five | 4.0, 3.9 (the first run was cut short) | 4.0, 3.7, 4.0 |

**So 2 s is met in three restarts of six.** What remains is in proportion to the remembered replies, so a shorter `id_window_seconds` should shorten it.
Sending the learner entries while it writes its copy would save perhaps 0.4 s. That was not built: Raft sends more only after an acknowledgement, and a learner's counts once it is seated.

## Voters that return together

`go run ./tools/measure --secure --fleet 10 together` gives each slot two cores, kills the twenty voters of two slots, and starts them again four seconds later.
In one run they were ready in 2.4 s. Write p99 was 9.2 ms before, 21.8 while they were down (four groups lost their leader), 14.0 while they returned, and 10.8 after.
So voters that return to machines of their own were left alone. This does not cover voters that start on a machine where others are leading.
