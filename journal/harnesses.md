# Harnesses: what was merged, and what stays apart
<!-- topic: the code -->

A review counted four programs that launch a fleet and five that inject faults. Each copy is a place where a new kind of fault, such as a restart at a new IP address,
has to be added again. We went through them, and asked of each whether it differs for a reason.

| harness | what it had of its own | decision |
|---|---|---|
| `internal/lab/rig` | launching, signals, disks, networks | the one launcher and injector for real processes |
| `internal/lab/drill`, `test` | scripts over the rig | unchanged |
| `tools/scale` | process control, `cp -r`, a readiness probe, and a client and checker for a frozen leader; no test | **merged** |
| `tools/measure` | scripts over the rig, with its own build step and failure handling | those two moved to the rig, and are shared with `rigtest` and `scale` |
| `tools/audit` | everything | stayed, and was later [merged into `tools/promises`](one-outside-checker.md): it imports nothing of Muster's but the client that it audits, so that one mistake cannot blind both it and the drills |
| `internal/lab/sim` | faults on a simulated clock, network and disk | stays: it has no processes to share |
| `examples/smf`, and the tests of `up` | they run `muster up` | stay: that is the product's own launcher, and an example should use only what a user has |

`tools/scale` had not used the rig because its voters must outlive each command, while the rig makes sure that none outlives it. The rig now has `Options.Detach` and
`Adopt` for that. Two things changed for `scale`:

- `freeze` uses the pause drill's clients and checks. It used to compare two updates of each session with one final read. Now every request is recorded and checked
  for linearizability, and the woken leader is also sent reads. Its writes go in one pipeline instead of fifty, and half of them are resent instead of all.
- `drain` stops all of a host's voters before it starts their successors, as the drill does. It used to start each as soon as its predecessor had ended, so new
  figures for a drain may be slightly worse than those in [scale-first-release.md](runs/scale-first-release.md), which were taken the old way.

It has a test now, which runs each of its commands on one host.

## The harnesses that measure

A later review counted three programs that timed the calls with aliases, and two stand-ins for a fleet.

| harness | decision |
|---|---|
| `internal/lab/bench/aliases`, and the commands `measure aliases` and `scale aliases` | **removed**: [the standard load](standard-load.md) times those calls, open-loop and with every answer checked. Only the create with aliases reserved ahead is no longer timed |
| the stub of `tools/measure` | **became** `internal/lab/bench/floor`, which `scale` runs too. It now uses the voters' own parser instead of a second one |
| `tools/skeleton`, which copied and synced the bytes that Muster would | **removed**: its experiment had ended. Its last commit is 2d2e0b2 |
| `tools/measure` and `tools/scale` | stay apart: one removes its fleet when it ends, and the other must not. They share the rig, the generator and the floor, so one program would be no shorter |

## Repeating tests

The client's tests share one fleet and use fixed keys, and the shipped tests share one set of namespaces, so neither could run with `-count=2`.
`rigtest.EachCount` now gives each repetition a fresh start, which was shorter than making every test's keys unique.

## The helpers inside the tests

Each package of tests had its own way to fail on an error, reserve ports, dial the Go client, run a program, expect a command to fail, wait for `muster status`
and read a process's memory. Those are now in `internal/lab/require`, `rigtest` and the rig, which also pauses, restarts and wipes several processes in one call.
`test` had two ways to drive Python's and Node's clients, each with its own scripts, and now has one.

Some stay apart. The tests of `muster up` poll a file of output, while those of backups read a pipe, since they must strike within a stage.
The voters of `internal/serve/server`'s tests run inside the test, where the rig cannot reach them. Every subcommand of `tools/measure` and `tools/scale`
is cited by a document, the journal or `tools/table.sh`, so only one flag went, `profile --top`.
