# Pods whose zones were unknown passed placement

**Found by** [an attempt to break fleets in two zones](../runs/two-zones.md#what-is-left).

**How it showed.** With `--zones prefer` in two zones, three of a group share one, and nothing makes a write wait for the other. Before Kubernetes 1.35 no pod is told its zone, and `status` said that every group survives the loss of any zone.
It said so too of three in one zone of three, even where the pods knew their zones.

**Cause.** One flag stood for three layouts: one zone, no labels, and a majority in one zone of several. A pod of the safe default looked like all of them. So `status` could fail none, and passed all.

**Fix.** Each safe layout is now one that the scheduler enforces, and its pods say so.
- The default manifests set `MUSTER_SPREAD` beside their spread constraint, and a voter reports it. A stand-in has neither.
- `--only-zone NAME` pins every voter to one zone, and `--only-zone none` to nodes with no label. Such a fleet cannot drift into a second zone, and `status` makes no claim of it.
- `status` fails any other group unless its pods' zones show that it is safe. With a pod down, or a stand-in, it gives no verdict.
- No command forms such a group, migrates it, or gives it hash slots or a backup (`admin.CheckPlaced`). At first only `form` refused, through a check that its callers passed in, so `resize`, `migrate`, `move` and `restore` still put sessions there.
  The check is now in the one function that forms a group or a witness, and in each of those plans, so they refuse before they change anything. `recover` does not refuse, since it ends an outage and places nothing. [Its count of zones was mended later](commands-counted-fewer-zones-than-status.md).

| option | why not |
|---|---|
| delete `--zones prefer` | a fleet of `edbca18c` in two zones can set `pod_zones` only after `upgrade --finish`, and its pods must start until then |
| read the node's label from the API | every voter would need a token and a cluster-wide right |
| a required affinity to the other pods' zone | it matches no node without a label, and it cannot tell `status` which zone it chose |
| have the operator's pod say how the manifests were made | it changes before the voters' pods do |
| declare one zone in `fleet.toml` | the last release could not read the file, which closes the rollback |

**Cost.** A fleet that used `--zones prefer` must change that flag, or `status --wait` fails. So it does for any fleet on Kubernetes until its pods have the new manifests. Requests cost the same.

**What is left.** A fleet that keeps the flag in two zones can still lose writes with one, and `status` fails for as long. Whoever removes the constraint by hand must remove the variable too, as the manifests say.

**Tests.** `TestNoCommandPutsSessionsOnLoosePods`, `TestUnpinnedPodsPassPlacementOnlyWithProof`, `TestOnlyAPodThatMustSpreadSaysThatItIsSpread`, `TestAFleetOfOneZoneCannotLeaveIt`, and on a cluster `TestLoosePodsAreNotFormedAndAFleetOfOneZoneStaysThere`.
