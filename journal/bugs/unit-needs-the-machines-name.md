# The systemd unit could not start a host whose name in the fleet was not its `hostname`

**Found by** the outside review of `6876a3c`.

**How it showed.** `muster up` ended with "leave out --host" at every restart.

**Cause.** The unit always passes `--host`, and a folder that had joined refused any name but its own.

**Fix.** The join file overrules a `--host` that equals `MUSTER_HOST`, which the unit sets. The unit is unchanged, so installed copies work, and so does a rollback on a host whose names agree.

**Cost.** None that we know of.

**Test.** `TestTheUnitStartsAHostWhoseNameIsNotItsMachines`.

**A second reader** ran the first reproduction again, and it no longer showed.
