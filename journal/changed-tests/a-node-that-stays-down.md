# A node that stays down after a power cut

`kubelab.TestOpenBugOneNodeThatStaysDownAfterAPowerCutKeepsGroupsDown` is gone. It cut the power, left off the node of `w0-s0`, and showed that groups stayed down.
It then moved that node's pods by two commands, and demanded writes in every group, a whole fleet and a sound record.

The scene "a node stays down" has the same fault, load and checks, and allows one command, run once. It runs on both networks, and without `roll_call = "fenced"`. The scene "lose a node" still moves a node's pods by the manual.

The manual's second way to install no longer sets `fenced`. The two older tests on the pod network add it themselves, so they run the commands that they ran before.

`TestOnlyTheHostsNetworkKeepsAPodFromBeingRestricted` had failed since every fleet got witnesses. It now counts their five pods, and demands that only the host's network keeps them from `restricted`.

## Second reader
A model that wrote none of this read the diff. **The scene is as strict.** The last test now expects witnesses on the host's network, even beside voters that are not.
