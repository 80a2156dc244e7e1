# A search for an order that did not end

On seeds 17018412 and 17045391 of `TestRandom` at a3dff32, the simulator's check of linearizability took tens of gigabytes. It now tries answered calls first, and skips an unanswered one that would change nothing.
Both histories then proved to be linearizable. A second reader checked the change, and found that it gives the same verdict wherever only writes go unanswered. An unanswered read, which proves nothing, is now ignored.
