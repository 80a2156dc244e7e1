# The drill `rollback` counted on frozen voters to confirm a death

**How it showed.** With seed 696810 its verdict was "broken", in the scene "an honest restart while the holders are frozen". The group said `recovery-required` for 90 s where the drill expected `no-quorum`, and restarted by itself at the thaw. Nothing was lost or served wrongly.

**Cause.** The drill lets a killed voter restart on another machine if some voter stays on the old one to confirm its death. In this scene those voters are frozen. Each of five voters leaves with an even chance, so three or more do with about half of all seeds.
The group then cannot tell them from three that are paused, and must latch. So the expectation was wrong. That such a latch needs help is the known issue of three voters that leave silent addresses.

**Fix.** The voters start where they did before. If three have left, the drill now requires the latch, starts them again at their old addresses, and then requires all that it did before. No voter may serve meanwhile.

**Cost.** With those seeds the scene takes a few seconds more.

**Test.** `TestShortDrills` plays the scene, and `muster drill rollback --seed 696810` takes the new path. In one run of that, every promise held.
