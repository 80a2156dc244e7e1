# Noticing a large process's death
<!-- topic: failovers and restarts -->

**Chosen:** a second process shares the voter's memory, so that the voter's own exit has nothing to free.

## The problem
Linux closes a dead process's files only after it has freed its memory. A killed leader's connections closed after 10 ms at 42 MiB, and after 241 to 312 ms at 1,300 MiB. So with a million sessions a kill cost as much as a freeze.

| option | outcome |
|---|---|
| huge pages for the store, which came for other reasons | gaps of 91 and 160 ms with a million sessions. The heap and the rest are still small pages |
| a watcher of a robust futex, which tells the peers | not built. It needs links of its own to every peer, and helps no client |
| threads with file tables of their own, each holding a spare socket | not built, for the same reasons |
| **a process made with `CLONE_VM` alone** | every socket closes at once, and so do the listeners, which a restart needs. Gaps were 31 and 44 ms with 400,000 sessions, on crowded cores, and 64 and 31 with a million, on 32 cores of which 1.7 were stolen |

The last user of an address space frees it. The second process holds only a pipe, whose other end closes with the voter's files. It runs about twenty instructions of assembly, since it has no stack of its own.

## What it costs
- `ps` and `pidof` show one more process, with the voter's memory and arguments. It starts only once a store has 64 MiB.
- Whatever kills both, such as the kernel when memory runs out, or a signal to the whole cgroup, leaves it to chance which frees the memory. The death may then be noticed as a freeze is.
- It is an orphan for its last moment. This was first listed as a bug, by reading: a zombie wherever `muster up` is a container's first process. But the supervisor waits for any child, and a run as process 1 of a namespace left none (`TestAnOrphanOfAChildIsReaped`).
- There is no arm64 version, since none could be tested.
