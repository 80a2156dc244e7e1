# A later roll call may get another promise

`TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait` counted a voter's promises in the 100 ms after three roll calls had reached it together.
It also let new roll calls through in that time, and promising one of those is right. So it failed on one seed of 60, and on another once the voters compared their clocks.

New roll calls are now held back until the count has been taken. The seeds and the bound are the same, and the mutant that promises each term in turn still fails it.

A second reader (a model) found it as strict about the three roll calls that wait, by reading.
