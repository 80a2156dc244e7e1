# A power cut in the Kubernetes lab is quicker

`lab off` took the nodes' links down, deleted them, and only then killed the nodes. Deleting nine links took 0.35 to 0.7 s, in which the nodes ran on in a partition.
At about two seconds, witnesses that share hosts [rightly latch](../bugs/a-restart-cleared-the-latch-of-shared-hosts.md), so a slow machine could have failed a test that means a power cut. That was found by reading, and never seen.

The nodes are now killed as soon as their links are down. No connection is seen to close, as before, and no check has changed.

A second reader (a model) found it as strict: the links are still down before any node dies.
