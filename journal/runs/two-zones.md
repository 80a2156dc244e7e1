# An attempt to break fleets in two zones

A model that wrote none of [the design](../two-sites.md) did this, at 973bf518. Each fleet had six hosts, which its witnesses shared, and one to four groups.
Unless a row says otherwise, it took 1,000 requests a second, whose record was checked. The operator ran only what the commands named. Each row is one run for each zone that it names.

## What held
No run lost a saved write, gave a wrong answer or had two sides serve.

| fault | result |
|---|---|
| the west is only cut off, is given up while it runs, and returns | whole again |
| either zone is destroyed as a `resize` begins, or while hash slots are frozen | the resize ends after the return |
| either zone is destroyed half way through its `site return` | whole again |
| a fleet of `edbca18c` is upgraded, and either zone is destroyed after the first move of its `rebalance` | whole again. Such a fleet is not yet protected, so that was luck |
| the same fleet is crossed before `upgrade --finish`, and the east is destroyed | the plan loses nothing |
| one far voter restarts while the other is down, then they swap, and then the east is lost | the group serves with either. `site lose` waits for the west's third host |
| the west is lost while the only eastern host that has the last writes is down | `site lose` waits for that host, whose log wins |
| the east is destroyed under writes of 100 bytes to 500 KB, with 20 ms between the zones, and no other load | all 73 saved writes are there |
| 1,500 seeds of `TestRandomInTwoSites` | all pass |
| `restart` in one zone, beside two followers whose links carry 16 of the 24 Mbit/s that the group writes | it waits, and no write takes over 0.6 s. With fast links it goes ahead |

`backup`, `move`, `resize`, `form` and `recover` were read for [the race of the aliases' repair](../bugs/a-repair-misses-hash-slots-that-move-while-it-looks.md). None has it: a backup checks each cut's hash slots, and the others decide from the records.

## What broke
| how it showed | cause | fix | test |
|---|---|---|---|
| After the west's loss, a group whose eastern voter had restarted never latched. `site lose` waited for ever | Its two live voters could still have made a majority with the silent west, and its stand-ins only stood by | A group that has stopped with no record gets a stand-in in each lost slot, and those are woken | `TestTheSecondOfTwoZonesIsLostWhileAHostOfTheFirstRestarts`, `TestAGroupThatHasNoRecordAndHasNotLatchedIsGivenItsStandIns` |
| `site lose west` spent its whole timeout on one stand-in before it gave any advice | An idle leader had not noticed that its witnesses had stopped | No stand-in is seated until a witness runs | `TestNoStandInIsSeatedWhileItsGroupHasNoWitness` |
| With the west lost, `site lose east` marked that too, and waited for "a place to run" | Nothing checked that a host was left | It refuses, and says what is left to do | `TestTheLastZoneIsNotLost` |
| `restart` would stop a host with both far voters of a group, as when one is a stand-in. This was found by reading | It counted only a majority | It refuses | `TestNoHostRestartsWithBothFarVoters` |
| `status` passed unpinned pods in two zones, and `site status` named `rebalance`. This was found by reading | A pod did not know its zone | With `--zones prefer` it reads its label. `status`, `site status` and the end of a rollout name `pod_zones` | `TestUnpinnedPodsPassPlacementOnlyWithProof`, `TestPodsThatMayBeInTwoZonesByChanceAreFoundOut` |

## What is left
The first [has since been fixed](../bugs/unknown-zones-passed-placement.md). So [have the others](../two-sites.md#one-command).
- Kubernetes gives pods that label from 1.35, and no cluster was run. On an older one `status` still passes such a fleet. The default manifests do not start in two zones.
  A second model checked the label against Kubernetes' changelog and its page on admission controllers: `PodTopologyLabelsAdmission` is on by default from 1.35, and copies `topology.kubernetes.io/zone`.
  It did not make `status` fail while the zones are unknown. A pod in one zone, or on a node with no label, looks the same, and those are what `--zones prefer` is for. Their `status --wait` would fail for good, and no write would be safer.
- `recover --all` names a group for `--dead` if it has no record and has yet to latch, even while its voters answer. Run `site lose` again first.
- With the smallest layout, `site lose` needs every host of the other zone to run, if only on an empty disk.
