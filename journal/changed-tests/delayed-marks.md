# Delayed marks
The simulator called a group settled while a slow holder's datagram was still on its way. In seed 3059037 of `sim.TestRandomWithTightLimits` that mark arrived just afterwards, the group rightly latched, and the referee, which no longer expected to run `recover`, failed. The referee now waits for delayed datagrams before it judges. Its time limit is the same.
