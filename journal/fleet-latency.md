# Latency in a whole fleet

## Two commands removed

With `CLIENT PACE`, a client that sent most of a group's calls held them for the next round, in the leader's place ([client-batches](client-batches.md)). Under [the standard load](standard-load.md) no client sends more than
a two-hundredth of a group's calls, so the rule never applies. Through the proxy, where it did apply, it saved up to a tenth of the processor and cost a millisecond ([proxy](proxy.md)).
With `CLIENT URGENT`, a connection's requests began a round early. Creates sent that way fell from 13 to 9.1 ms at the median, their p99 stayed at 24, and the voters used 12% more CPU.
Both were removed; b9d9225 has them. An older client takes the refusal of either as it would from an older voter, and carries on.
