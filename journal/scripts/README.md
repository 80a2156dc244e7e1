# Testers' scripts

Independent testers (models) wrote most of these, against `a2d44064` or later. Developers added a few, to try leads. CI runs none of them.

Run one as root, from the root of a checkout:

    MUSTER=$PWD/bin/muster python3 -B journal/scripts/FOLDER/SCRIPT

Like [those of open bugs](../../test/openbugs/doc.go), it exits 1 if something is wrong, 0 if not, and 2 if it cannot set up. Its first lines give its options. `--control` leaves a bug's trigger out.

| folder | what it tries |
|---|---|
| [core](core) | restarts, copies, clocks and recoveries |
| [clients](clients) | the Go client, stock clients, the proxy and Nudsf |
| [operator](operator) | sites, keys, resizes and `recover` |
| [upgrades](upgrades) | the upgrade from `85a9e87a`, and interrupted commands. They need that release's binary as `muster-85a9e87a`, beside `$MUSTER` or in the folder `$RELEASES` |

Most are named for what went wrong, or was suspected to. [The journal](../bugs) says what became of each bug. One that is among [the known issues](../../docs/known-issues.md) or [the limits](../../docs/limits.md) still shows.
Some in `core` need `85a9e87a` too. Those with `check` or `random` in their names look for any broken promise. They and the recorder gave [the latest verdicts](../runs/verdicts.md).

## The recorder

[The recorder](core/recorder) runs a fleet under load and faults, records every call, and checks the record against [the promises](../../tools/promises/PROMISES.md). With no scenario it lists them.

    MUSTER=$PWD/bin/muster journal/scripts/core/recorder/run.sh -seconds 150 moves

Its slow links need the kernel's `netem`. Without that it notes an error, and goes on with no delay. With `-falsify` it also checks itself on falsified records, of which it once missed one in 18.
