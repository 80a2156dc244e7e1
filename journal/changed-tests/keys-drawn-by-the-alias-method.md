# The generator's draws of keys

`TestTheGuideFindsTheKeysThatAPlainSearchDoes` compared a guided search of the cumulative shares with a plain one. Keys are now drawn from an alias table, so there is no such search.

`TestEachKeyIsDrawnAsOftenAsZipfsLawSays` replaces it, with the same three loads. It measures the range of random numbers that gives each key, and compares that with Zipf's law to one part in 10,000.
The old test took the cumulative shares on trust, so the new one covers more.

`TestOnlyASessionsOwnAliasesPass` has the same cases as before, but names each key by its hash.

**A second reader** (a model) finds the new test at least as strict, though it skips the batching of draws. 200,000 generated values were the same bytes as before, and a flipped bit was caught in each.
