# Fewer rounds do not feed a starved witness
<!-- topic: speed -->

**Chosen: [a crowd of data voters lowers its own priority](bugs/crowded-groups-starved-their-witnesses.md).** Where dozens of groups share a few cores with their witnesses, every answer waits for two processes that each get the share of one in 210.

[A patch](patches/crowded-rounds-wait-for-answers.diff) spaces a light group's rounds by a share of the time that an answer takes, while the machine is saturated. We guessed that rounds were most of what the data voters spent.
Forty groups and two witnesses had two cores, which other programs used too, and were offered 5,000 commands a second. The tester's script has three. These are single runs.

| answered a second | as it is | with data voters at `nice 15` |
|---|--:|--:|
| no patch | 739 | 2,225 |
| two rounds in each answer's time | 265 | 2,919 |
| one | 48 | 2,611 |

In another run of the second, the witnesses took 0.31 cores while the fleet was idle, and **only 0.22 under load,** beside 1.76 for the data voters. The witnesses had five elections, and the groups 65.
So on two cores the fleet collapses with or without the patch. What the data voters spend their time on then was not profiled. A priority for witnesses is the only thing that is known to help.
