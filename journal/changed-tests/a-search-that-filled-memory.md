# A search for an order that filled memory

After [the rule for rounds](../one-rule-for-rounds.md) had changed its path, seed 8 of `TestRandomMovesInTwoSites` took 59 GB and did not end. The history was linearizable.
The checker had placed one write too early, behind which an answer with a lower version could never fit. It then tried every subset of the unanswered creates that were open.

It now gives an order up once an open, successful answer has a version below the key's highest. That can only reject orders, so the check is at least as strict. That seed then passed in a second, and without the new line it still did not end.
No seed, limit or workload has changed. A second reader has yet to check this.
