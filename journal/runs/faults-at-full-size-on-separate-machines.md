# Faults at full size, on separate machines

## The question
At the highest rate that they carry calmly, do eight groups with nine million sessions lose a zone, and have a drain with racing copies, with no failed call? Does every saved write survive power cuts at that load, amid checkpoints, with the entries and the checkpoints of level 8?

One machine cannot say. The whole carrier fills its 32 cores and its one disk, and it can lose neither a zone nor the power of some hosts alone.
