# The recorder

[The recorder](core/recorder) runs a fleet under load and faults, records every call, and checks the record against [the promises](../../tools/promises/PROMISES.md). With no scenario it lists them.

    MUSTER=$PWD/bin/muster journal/scripts/core/recorder/run.sh -seconds 150 moves

Its slow links need the kernel's `netem`. Without that it notes an error, and goes on with no delay. With `-falsify` it also checks itself on falsified records, of which it once missed one in 18.
