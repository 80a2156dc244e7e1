# CI in two lanes
<!-- topic: finding what is wrong -->

CI took 1,546 to 1,578 s on 32 cores, with its steps [in turn](ci-turns.md). The aim was 900 s, with no test dropped, eased or retried. **These lanes took about 1,180 s, and with later tests take 1,580, so the aim is missed.**

## Where the time goes

The guess was that tests with voters mostly wait, so that more could run at once. That was wrong: they fill the cores. These processor times were taken on a crowded machine, which inflates them.

| step | processor-seconds |
|---|--:|
| packages with voters, of which `test` and `cmd/muster` have 2,900 each, and `client` 1,300 | 9,400 |
| Kubernetes, estimated from two of its eight clusters | 5,400 |
| the simulator | 2,200 |
| drills | 1,800 |
| tests without voters, under the race detector | 1,350 |
| the README's command, before its searches were shortened | 900 |

A voter with little to do takes about 5% of a core, and a fleet has 15 to 25. So a fleet costs in proportion to how long it lives, and crowding makes it live longer.

## The lanes

Twenty cores run the lint and the tests without voters, and then the long packages and the drills, two at a time (the table below had three). Twelve run four Kubernetes clusters at a time, and then the short packages.
The simulator has what both leave over. The tests of capacity and the hostile clients still come last, alone.

| step, on an otherwise idle machine | from, s | to, s |
|---|--:|--:|
| lint, the README's command, the race detector | 2 | 233 |
| Kubernetes | 2 | 629 |
| short packages | 629 | 882 |
| the simulator | 233 | 951 |
| long packages and drills | 233 | 1,042 |
| capacity, and hostile clients | 1,042 | 1,176 |

These changes came with it, and none was timed alone.

- A package's tests run a second time, with the tag `full`, only if that tag changes them.
- The comparison with Redis has a fleet for each protocol, and one model's 1,500 seeds run in ten parts. Each was the last to end in its step.
- The quick tier's searches have fewer seeds. CI still runs them all, in the full tier.
- A machine that cannot run a cluster now fails that step, where it skipped it.
- [Commands wait for slow voters](bugs/commands-give-up-on-slow-voters.md).

| option | verdict |
|---|---|
| The drills beside the two longest packages | Tried once, beside other work. All three took about 600 s, and the whole 1,381 s |
| The image, the outside check of the proxy and the short packages side by side | They took 509, 237 and 397 s, and a lone call 0.25 s, so the check failed. On eight cores the first two take 170 and 37 s, so they now take turns |
| One pool of fleets for the whole machine | Not built. A test that is not parallel would queue behind all the others, and the cores are the limit anyway |
| No lanes, and more packages at once | Not tried with Kubernetes, whose tests bound the gaps in service |

## What crowding found

- [A repair of aliases missed hash slots](bugs/a-repair-misses-hash-slots-that-move-while-it-looks.md), which was a wrong answer.
- A `migrate` that was killed between writing `fleet.toml` and sending it waited in vain when it was run again. It now sends the files while a voter lacks them (`TestAMigrationSendsTheFilesThatAnEarlierRunCouldNot`).
  A second reader found that it first waited for the witnesses, which on shared hosts start only with those files. It now sends first (`TestAMigrationSendsTheFilesToHostsThatItsWitnessesShare`).
- [The gate for laggards](bugs/a-restart-beside-laggards-stops-a-group.md) needlessly held up moves of hash slots.
- The manual's steps for `migrate` on Kubernetes once hung after `kubectl delete pod` had named every pod, and before `migrate` had printed anything. The likely cause is that it waited for a pod which its StatefulSet had made again. The steps now scale the sets to zero and back.

## Two long packages at a time

With three, a run on a host that stole many cores took 1,911 s. For some minutes rounds waited a second for the disk or a core, and two tests failed.
In `TestStockClientsSeeOnlyRedirectsInAResize` a move outlasted the second for which a reply waits, and `TestTransactionsAreAtomicAndIsolatedThroughFaults` made 85 of 100 transfers in 90 s. Neither had a wrong answer.
Both tests are unchanged. They now have one package fewer beside them, which gives up some time to be less at a host's mercy.
The next run took 1,582 s, on a calmer host. Both passed, and [another test failed](changed-tests/a-plan-lapses-when-a-witness-changes-its-leader.md).

Both now run in the last turn, with the tests of capacity, so that no other package shares their disk. They are still unchanged.
Each has a bound on time that is its point: a move of a few keys must end within the second for which a reply is held, and contending transfers must not starve.
Two attempts to [take that bound out](changed-tests/stock-clients-on-a-starved-machine.md) had only made the first weaker. It now [excuses a stall of the machine that it has measured](changed-tests/a-measured-stall-is-not-a-voters-fault.md).

## What is left to try

- Make a quiet voter cheaper. That is most of the cost, and users gain too.
- Begin the long packages when the README's command ends, and not the race detector. That is worth about 60 s.
- Give the second lane's cores to the first once it has ended, for the last 160 s.

## A second look, at 1,290 s

The whole machine was not free, so this rests on the parts, and no saving has been timed in CI.

| suspect | finding |
|---|---|
| The front end under the race detector, 730 to 850 s | It runs its tests three times, once for each arrangement of threads, in 520 processor-seconds. Side by side they would end sooner, but the step already ends before the long packages |
| Kubernetes' teardown, as the cause of a disk stall at 605 to 660 s | Unlikely. The clusters' files are in memory, and only the builds are deleted from the disk. Earlier releases are first compiled at about that time, by `test/stored`, which is an untested guess |
| Both lanes | Each fills its cores until near the end, so another order gains little. Only less work would reach 900 s |

## The README's command

From empty caches on two cores it took 1,070 and 1,015 s, and 1,788 and 1,776 processor-seconds, at `44bc7cb0` and just after. Other work shared those cores, at load averages of 100 to 370.
A seed of the simulator then cost 1.2 to 1.6 times what [earlier searches](runs/simulator.md) record, so the command would probably miss its ten minutes on a quiet machine too.

| part | processor-seconds |
|---|--:|
| the simulator | 602 |
| the compiler, of which go-redis has 54 | 538 |
| `test` | 154 |
| other tests | 338 |
| the linker and vet | 113 |

Forty files of the simulator's longer scenarios, and its one longest test, now need the tag `full`. They had half of its time. CI runs them as before, and no longer once more in its first turn.
