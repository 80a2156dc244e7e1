# Three tiers of tests
<!-- topic: finding what is wrong -->

`go test ./...` took over an hour on two cores, and had never been seen to pass there. The mutants cost about 80 processor-minutes in every run of CI,
and since they quote source lines, nearly every change to the protocol broke one.

| option | verdict |
|---|---|
| `-short` as the everyday command | Rejected. A newcomer types `go test ./...`, and `-short` already means "under the race detector" |
| Skip at run time, when a test asks for a fleet | Rejected. Hundreds of skips look like missing programs, and CI forbids skips |
| A build tag, `full` | Chosen. A file is in a tier or not, and `tier.Quick` shortens the searches of the simulator |

No test was dropped or loosened. `.ci/run` runs every test at its former length. The mutants and the fleets under the race detector moved to `.ci/deep`,
which also runs the whole audit. The three tests that fill the machine now run alone: the one with 500 clients had failed twice beside other fleets.

The simulator under the race detector is in `.ci/deep` too. Each run has one goroutine, and with witnesses it had used 71 processor-minutes and 15 GB when it was stopped, unfinished.

The cost: an editor needs the tag to see those files, and a race in code that only a real fleet reaches is found by `.ci/deep`, not by each change.

## In a fresh clone
At `955ca6c4`, `go test ./...` passed without root on two cores of a crowded machine. With empty caches it took **12.5 minutes**, where the aim is ten; that includes downloading and compiling. The simulator took 277 s of it.
