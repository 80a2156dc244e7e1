# Checks that had gone red

- The mutant "a survey restarts a slow reader" survived, since a later fix makes a slow reader ignore a survey that comes just after a scan.
  Its test now sends twelve surveys over the minute instead of one.
- `TestNothingIsAllocatedPerCommand` allowed 20 allocations for 300 commands, only because the race detector makes `sync.Pool` forget. With
  smaller bursts that came to 24. It now allows 2: on average in an ordinary build, and in the best of 200 runs under the race detector.
- Package `test` ran into the ten-minute limit on a crowded machine, both on two cores and under the race detector, because its other tests waited for the slowest
  drill. The drills are now `test/drills`.
- On two crowded cores `test/hostile` met elections before its attack had begun. An attack that meets a measured stall at all three tries now
  makes the test skip, once the other attacks have been judged. In CI, where nothing may skip and the package runs alone, it still fails.
- `redis-benchmark` gives up when a leader changes, which a busy machine can cause. `TestRedisTools` starts it again after that one message.
- With its store full again, the memory test twice found that no follower had needed a snapshot. A first guess, that the store had not been
  filled, was wrong. A rewrite counted a key as done even if it had got `OOM`. It now sends each such key again.
- At a load average of 300 a move took over a second, and a stock client got the documented `TRYAGAIN`. Its test now accepts that, but only
  for a call that has waited a second, and the counter must show that the call was not applied.

The audit's second auditor read these last changes, and wrote none of them. It did not run them.

| change | verdict |
|---|---|
| twelve surveys, and two allocations (`37a8ede`); the balance of events (`396070c`) | Stricter. Under the race detector the best run now counts instead of the average, but the ordinary build checks the average against a tenth of the old limit. |
| the drills' own package (`8a578b4`) | As strict: the same twelve cases, flags, seed and assertions. |
| `test/hostile` skips after three measured stalls (`8a578b4`) | As strict in CI, where a skip fails. Elsewhere it is easier: what was a failure is now reported as no verdict. |
| the memory test's rewrites (`7793880`, which replaced that part of `2bef375`) | Stricter, since every key must really be rewritten. |
| `TRYAGAIN` in a slow move (`13e50c6`) | The test was wrong to forbid a documented reply. It is accepted only after its second, and must not have counted. A move that is slow no longer fails this test. |
| `redis-benchmark` starts again (`2bef375`); the sweeper's test has three tries (`c52af4b`) | As strict about their subjects: one whole run must pass the same assertions, and a leader that stays and does not sweep still fails. Neither asks for a measured stall, so neither would now notice an occasional needless change of leader. |

That auditor's own change (`f6bf209`) was read by someone else. It is stricter: every group now has an open cursor and its own reader of events.
