# A folder that was lost after the faults had ended
`sim.TestRandomMoves` loses the operator's folder at a random time, which could fall after the last command of a short run had rebuilt it. In seed 7003604 the final check then compared the groups with an empty record.
The run now waits for that loss before its last command. No check or limit has changed, and a loss that used to miss its run altogether must now be mended. It can no longer strike in the middle of that last command.
