# The slowest calls in each event, at 02dea5c5

These are single runs on one fresh virtual machine with 32 cores, in this order, with the commands of `tools/measure/events.sh`, most of them shortened. Times are in ms.

| event | result | aim | met | cores stolen |
|---|---|---|---|--:|
| a rebuild on links that are two thirds full | the median went from 4.3 to 5.4, and p99 from 9 to 25 | a third more | yes | 0 |
| a burst, on the still fresh machine | p99 1,221 in the first second after it, and 22 in the next four | 15 within a second | no; [one earlier run of two did](../after-an-overload.md) | 0 |
| a drain, twice | 754 and 295 in the worst second, and 156 and 119 before it began | 15 | no | 1.2, 0.7 |
| a resize to four groups and back, at 50,000 a second | 13 and 16 s, for plans of at least 10 and 11. p99 19.5 in the worst ten seconds, and the longest call 162. The load ended before the second did | as planned, and none over 100 | no | 0 |
| a frozen leader, at 50,000 | a gap of 129, of which 57 came after the election | 80 | no | 0 |
| 100,000 expiries with a consumer | p99 10.7, and the longest call 38. All were heard within 4.4 s | 15, and none over 100 | yes | 0 |
| a killed leader, at 50,000 | gaps of 24, 31, 47 and 31 | 40 | three of four | 0 |
| `bursty` | p99 15 when calm, and 55 in the first burst. **In the second, 3,805 calls failed** | 15 | no | 0.3 |

In `bursty` the median had doubled at the base rate for five seconds before that burst. The cause was not traced, and no other build ran beside it. The first checkpoints on the shared disk are a guess.

In both drains the three seconds after the starts' first had a p99 of 43 to 188, where it had been 180 to 390. The worst seconds now come later, as the voters read their logs back and catch up.

Not run: a rolling restart, a million sessions, and ten calm minutes. On four crowded cores a rolling restart had gaps of 20 to 35, though its handovers mostly took under 7.
