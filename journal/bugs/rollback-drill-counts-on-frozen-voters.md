# The drill `rollback` counted on frozen voters to confirm a death

**Found by** one of the project's own tests or drills.

**How it showed.** With seed 696810 its verdict was "broken", in the scene "an honest restart while the holders are frozen". The group said `recovery-required` for 90 s where the drill expected `no-quorum`, and restarted by itself at the thaw. Nothing was lost or served wrongly.

**Cause.** The drill lets a killed voter restart on another machine if some voter stays on the old one to confirm its death. In this scene those voters are frozen. Each of five voters leaves with an even chance, so three or more do with about half of all seeds.
The group then cannot tell them from three that are paused, and must latch. So the expectation was wrong. That such a latch needs help is the known issue of three voters that leave silent addresses.

**Fix.** The voters start where they did before. If three have left, the drill now requires the latch, and that the group rejoins by itself at the thaw. It then freezes the holders again, restarts the group in place, and requires all that it did before. No voter may serve while the holders are frozen.
The first fix brought the voters back to their old addresses, and so did not test that rejoining. A second reader added it, and ran the scene with seeds 1, 2, 3 and 5, of which the first three take the new path.

**Cost.** With those seeds the scene takes a few seconds more.

**Test.** `TestShortDrills` plays the scene, and `muster drill rollback --seed 696810` takes the new path. In one run of that, every promise held.
