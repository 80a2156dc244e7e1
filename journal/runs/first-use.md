# The first use

Someone who had written none of Muster started from the README and typed what the documents said, on a 32-vCPU Xeon 2.3 GHz virtual machine
shared with other work. Nothing gave a wrong answer. What failed was mostly the step between two documents.

## What confused, and what changed

| what happened | what changed |
|---|---|
| With the first port taken, `up` wrote the fleet and then failed. The natural second try, with `--base-port`, failed on the same port, since a fleet keeps its ports | `up` checks the ports before it writes a new fleet |
| The README's session expired after a minute, had the same key as the one that `up` suggests, and quoted a fence without saying that yours will differ | no TTL, another key, real replies, and a sentence |
| `up` suggests `muster status`, but after `go run` there is no `muster` | the README builds it and puts it on the path |
| `status` straight after starting the copy showed nothing, and the README did not say what to expect | a pause, and the output |
| The README said "slot" and "voter" before it said what they are | one sentence does |
| The copy's reason for being refused changed after two seconds | the runbook says why |
| No document mentioned `/metrics`, the alert rules, or what `reseal` and `found` mean on the fleet page | [monitoring.md](../../docs/operate/monitoring.md) |
| The runbook said that damaged files are kept in `*.aside`. A rebuild deletes them, unless it cannot read whose they are | the runbook was corrected. Keeping them would leave a second copy of the store on a failing disk |
| After moving a voter with `replace`, the runbook said to stop the original. `up` restarts it, and nothing restarts the new one | three more steps, which were then followed |
| With three voters frozen, `status` said both "slot 0 has no process" and "it is frozen" | "has no process that answers" |
| A rolling upgrade had no way to tell builds apart, and `muster help` was an error | `--version` and `help` |
| `rotate authority switch`, out of order, began with a missing file's name | it says only which step comes first |
| The Python snippet printed a traceback, and seemed to have failed | it turns down redis-py's logger |
| `bench` printed "unmet at 6375/s" under a rate that held, and its `--groups 1` is a group's number where `up`'s is a count | both say what they mean |
| `go get` cannot fetch the client | [commands.md](../../docs/reference/commands.md) gives the `replace` line |

## What was tried, and worked

- A Go program outside the repository: aliases that clash and change, listing, take-over, a fenced write, an expiry event. Both snippets, and the SMF example.
- Every `SESSION` command and the main plain ones by hand, with the order of their errors, repeated `ID`s, and the longest key, value and `ID`, and one byte more.
- An abandoned reservation was gone within about 20 s. A consumer that fell 80 MB behind was told, after a failover, that it had missed 13 events.
- Malformed frames, six bad `fleet.toml`s, wrong certificates, a full disk (an 8 MiB tmpfs), a damaged snapshot, and a client that never reads
  1 MiB replies (the voter stopped reading at 142 MiB resident). Each error said what to do.
- Every runbook entry and every rotation, on three groups over five loopback hosts with TLS and passwords. All but the latch and the last step of the
  password's rotation ran under `muster drill record`: 32,631 operations in two runs, all linearizable.
- A real Prometheus scraping all 15 voters over TLS. `MusterRecoveryRequired` was firing for every group 25 s after three hosts were killed.
- `status --watch`, the page in Chromium, `bench` and `drill disks`. The manifests were generated, not applied.

## Left as it is

- `go run ... up` exits with 1 after Ctrl-C, though every voter has resigned. That is the `go` command's doing.
- After a power cut with a host still off, `status` offers `recover` above the line that names the host. Its first sentence is right, and `recover` alone changes nothing.
- `drill check` says "0 faults" of a record made while faults were injected by hand, and does not judge promises 4 and 5: it cannot see them.
- `status` does not show which build each voter runs.


## A second reading, after backups, resizing and users were added

A new reader followed the README, the guide, the pages on users and resizing, the C example, and the runbook's upgrade, backup, restore and rollback,
on fleets of one to four groups on loopback. (`status` does show builds now.) Three things went wrong.

- With voters held at `--feature-level 1`, `muster restore` stopped a serving group, which then stayed down. `muster resize` passed its dry run, rewrote `fleet.toml`
  in a form that the first release refuses, and left a new group that could not start. The voters did refuse, but too late. They now report their level, and the commands check it first.
- `muster up`, which the systemd unit runs, has no `--feature-level`. The runbook now gives the environment variable.
- `redis-cli -c` follows a redirect inside `MULTI` on a new connection, so the commands ran one by one and `EXEC` failed. That is `redis-cli`'s doing, and
  [the page of commands](../../docs/reference/commands.md#as-in-redis) now says how to avoid it.
