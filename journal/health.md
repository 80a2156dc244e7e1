# What "healthy" means
<!-- topic: monitoring -->

## The problem

An outside trial put yesterday's `fleet.toml` back after growing a fleet from two groups to three. [`muster up` stopped the third group](stopping-voters.md), which held a third of
the sessions. `status --wait` then succeeded, because it asked only the groups in that file whether they had five voters. The same trial found a group with three
voters in one zone, and a voter that redirected clients by an old map, and `status` called both fleets healthy.

These have one cause. `status` took a list of groups for the truth, and judged each group alone. Clients care about hash slots. [The alerts](alerts.md) had the same fault.

## The checks

Health is now a table of checks, five at first, in `health/checks.go`. The text, the JSON, the page and `--wait` all read its results, so they cannot disagree.
[Monitoring](../docs/operate/monitoring.md) lists the checks.

- **Owners come from the groups, and not from the folder.** The folder is the thing that may be old. Each voter also reports a 48-bit digest of its routing map, which is compared with
  what the groups claim. Fetching 2,000 whole maps would have doubled the requests of a look.
- **Placement is judged by where processes run,** since a voter can be moved without the file. With two zones no placement survives the loss of either, so the check asks nothing
  of fewer than three. A voter with no zone, in a fleet that has zones, may be in any.
- **`replace` warns of a crowded zone, and does not refuse.** It is also the command for an emergency, when a badly placed fifth voter is better than none.
- **A stricter `--wait` can block the work that would mend the fleet.** After `rotate routes`, layouts then differed until the last voter had restarted, so a rolling restart would stop
  at its first host. That is why there is `--only voters`.
- Groups do not answer at one instant. While hash slots move, some seem to have no owner or two, so the check can fail for a moment during a resize.
