# Making `max_store_mib` bound real memory
<!-- topic: a voter -->

**Chosen:** a voter needs 4 × `max_store_mib` + 128 MiB, and at least 256. Slabs are compacted at the pace of the writes, the
limit counts indexes too, every buffer has a share of one budget, and a governor checks the result against the kernel's figure.
[docs/operate/memory.md](../docs/operate/memory.md) has the operator's side.

Figures are from a 32-vCPU Xeon virtual machine that was busy with other work.

## The problem

An outside trial filled a store of 32 MiB with values of one size, deleted all but one in each slab, and went on to the next size.
With 13 MiB in use, all five voters held 1.1 GiB. A slab was given back only when it was wholly empty. The same trial ran the
default limit of 2,048 MiB under the manifests' 256 MiB, and three voters were killed before any answered `OOM`.

Reading the code showed more of the same kind:

- The limit counted only encoded bytes. A record of 30 bytes has about 40 more in its cell and the index, and neither ever shrank.
- A full store could go to three times its limit on owners and remembered replies.
- The collector could not see the slabs, so it gave the heap room that was not there.
- A leader kept up to twice the store in log for a follower, and clients could leave 256 MiB of replies unread, whatever the limit.
- An idle group dropped 4,096 old replies every ten seconds. One that was full of replies refused the writes that would have
  made it drop more.

## Fragmentation

Only the last option was built. The others fell to these arguments.

| | why not |
|---|---|
| count whole slabs against the limit | Honest, but the trial's store would answer `OOM` for good with almost nothing in it. And the figure depends on history, so a leader that had just restarted would accept what its followers have no room for |
| keep each size class dense, by moving its last block into every hole | A copy for every free, also in the usual load, and impossible while a snapshot shares the blocks |
| one log of records of all sizes, with a cleaner | No size classes to waste, but every update that changes a record's size makes work for the cleaner |
| **empty a slab for each slab's worth of bytes written, once a sixteenth of the slabs are surplus** | |

It needs no pointer from a block back to its cell, since a record begins with its key. It changes no answer and no snapshot, so voters
need not agree on it. Slabs that an open snapshot can see are left alone, and later ones are not: stopping compaction during a snapshot
would have let the same attack work for as long as one was open.

The trial's workload now ends with 71 to 90 MiB in each voter, of which 24 were there at the start.

It costs the usual load nothing that could be measured. Before (`3f9b3df`) and after (`1bd8884`), alternately, on an otherwise idle
32-vCPU EPYC virtual machine whose own speed drifted from run to run; in ns a command:

| `GOMAXPROCS=2 go test ./internal/store/session -run - -bench ...` | before | after |
|---|---|---|
| `'Store/sessions=22500$' -benchtime 200000x` | 894 / 1,034 / 853 | 1,065 / 855 / 735 |
| `Peak -benchtime 40000x` | 776 / 524 / 449 | 715 / 450 / 422 |

The longest entry was 1.0 to 1.7 ms before, and 1.0, 1.3 and 5.9 ms after.

## The budget

The first version gave clients' buffers 48 MiB + half the store, and told the collector to stay under 85% of the total. It looked
generous on paper. `go test ./test -run 'TestVoters(Stay|Under)' -v` fills a group in six ways and reads each voter's peak:

| highest peak, in MiB, with a store of 32 and a total of 256 | fragmentation | forty clients that do not read |
|---|--:|--:|
| as first written (`d3f0c05`), two runs | 183 and 215 | **260** and 255 |
| buffers 32 MiB + a quarter, collector at 75%, garbage at most an eighth (`3f4b91d`), eight runs | 129 to 135 | 214 to 229 |

**The guess that the store would be the hard part was wrong.** The leader's reply buffers were. They are counted by length, grow by
doubling, and are thrown away at gigabytes a second while Go's limit is only a soft one. Catching up by snapshot, a mass expiry,
a store full of replies and a restart of all five never raised a follower above 169 MiB. The peaks include the program's own text,
which the kernel can take back.

The same test with a store of 256 MiB peaked at 993 of 1,152. Under a cgroup of 160 MiB no voter was killed, but the leader's peak was
the limit itself. So the formula has a floor of 256 MiB, and a voter under less says so.

One stage of that test at first proved nothing. Its rewrites stopped at the first `OOM`, so no follower fell far enough behind to need
a snapshot. It now insists on seeing one installed.

The overdraft of a full store was its whole limit for owners and as much again for replies. With three copies of the store to allow
for, that would have made the formula ten times the limit. Each is now a sixteenth, and stores of up to 4 MiB keep the old figures.

The cgroup's limit is read by the `automemlimit` library, which knows both versions and their mounts. Its way of setting Go's limit
is not used, since that must follow the memory outside the heap.

## What is not covered

Only the leader admits writes, so a follower with a lower limit than its leader can still be killed. The limit is read once, at start.
