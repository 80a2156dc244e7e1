# A refusal that crosses an order for the same directory

The check `refused-counts` spares a process whose refusal is overruled, because an operator has named another process in its directory. In seed 88301251 of `TestRandomHandoffsPastHeldWrites` the refusal came 80 ms after that process had begun to join.
The named process was seated and died, and the other restarted on that storage, which was by then the slot's own. So a refusal is now also overruled if it is sent while the named process is the learner. The check of the storage itself is unchanged.
A second reader checked this by replaying both seeds under the old check, which was wrong. In each an order had been given for that very directory, and the process then started on storage that the order had made the slot's own.
The exception ends with the next refusal that is sent once the named process is no longer the learner, so it was kept as it is.
