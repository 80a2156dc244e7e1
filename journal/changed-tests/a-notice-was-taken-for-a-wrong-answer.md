# A notice was taken for a wrong answer

CI refused a commit for `TestPipelinesKeepTheirOrderAsTheyPassBetweenThreads`. Its leader stepped down, having heard no majority, and each of eight clients then read `*2` where it expected a count. Why that leader heard nobody is unknown, since CI's log was cut.

The test was wrong. It allows for elections, and its clients send `EXPIRED.NOTIFY`. A voter that stops leading sends such connections `[+RENOTIFY, consumer]` between two replies, as [the manual says](../../docs/reference/events.md#waiting-for-events), and the test took that for a reply.

Its clients now read exactly that notice, once, and only after they have asked for it. They go on checking the counts behind it. Any other array is still a wrong answer, and the notice still fails the test under a leader that was not disturbed.
`withLeader` also judges by a fresh status, where a busy voter could repeat an old one. So it now excuses an error, though no wrong answer, from a leader that stalls and is then deposed.

A second reader (a model) found a first version looser: another client's `TRYAGAIN` excused the notice, which could also come twice, or unasked. All three are mended.

| test | runs | with an election | failures |
|---|--:|--:|--:|
| the old one, with its process paused for 0.6 to 1.5 s, up to three times | 15 | 4 | 4 |
| the new one, paused in the same way | 150 | 24 | 0 |

A second reader (a model), not the one above, found the mended version as strict, and saw it pass 40 runs of 40 on a crowded machine.
