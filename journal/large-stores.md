# A store of a million sessions waits for memory
<!-- topic: sessions and commands -->

`BenchmarkCarrier` puts the store alone under one group's share of the carrier. With 750,000 sessions a leader's store took 1.7 to 2.3 µs a command, against 0.9 with 22,500.
Nearly all of that was cache misses, taken one after another. Keys now have a flat index, the misses of a whole round overlap, and a large store's slabs are huge pages.
