# Scenarios whose mutants survived the redesigns

These mutants survived at `44bc7cb0`. None showed a fault of the product. Mostly a newer rule had come to hide the breakage. Each test keeps all its assertions, and now catches its mutant.

| mutant | why it survived | change |
|---|---|---|
| one slot's word founds an era | The thief lacked the pass, which a later rule demands | It now has that too |
| a restore's first order ignores the stamp | The founder refuses a late order by itself | No voter may promise |
| only the leader greets an absent slot | Introductions do the same work, and surveys do after 11 s | The mutant ends introductions too, and the refusal must come within 3 s. So no test needs the greeting alone |
| two members that support each other both go on | That happens in one seed of seven, and in none of the first 18 | 60 seeds in the full tier |
| no fork latches a data group | One report with a proof is now enough | A variant has no proofs |
| a founder leaves a record that a later era has taken | The new leader deleted that record 6 ms before the other era's note came | The deletion is held back |
| consumers left behind | It did not build | It does |
| an unmoved store ignores its deed | Not traced | A new unit test catches it |
| a parcel sent before the freeze is settled | Its scenario withholds every receipt, and a parcel now needs one anyway | `TestOneRecordAloneSettlesNoStep` catches it, unchanged |
| a founding may be planned before the last shrink | An order now also names the latest closed record | A new unit test has an order without that |
| a log is reclaimed for an unsynced record | Reclaiming now syncs the kept log, and the fake disk then stores what had failed | Both logs must be left |
| a promise is announced only once | Its scenario lost notices only in one order of promises | Each first notice is lost too |
| a search by hash tag that goes on after a move | It did not build, and its test never changed the epoch | It builds, and the test does |
