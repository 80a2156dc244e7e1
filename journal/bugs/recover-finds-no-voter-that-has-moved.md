# `recover` found none of five voters that had all moved

**Found by** the outside check of the promises.

**How it showed.** The outside check killed a group's five voters, and started them on their own disks at addresses that `fleet.toml` lacks, on other machines. The group latched, as it must without proof that the old processes are dead.
`muster recover` then said for ever that no process of the group was running.

**Cause.** A command that finds nobody at a group's home addresses asks the next group for the group's route. Only a leader publishes a route, so that named the dead processes. And if the home addresses were silent, waiting for them used up the whole look.
Such a group used to restart by itself, until [a refused connection stopped counting as a death](a-rejecting-firewall-forks-a-group.md).

**Fix.** Moved processes already tell the next two groups where they are, in order to find each other. Those groups now pass the addresses on to a command, which asks them after half a second without an answer.

**Cost.** `/v1/members/G` may list more than five addresses. A command checks each of them as it checks any other, by the certificate if there is TLS.

**Tests.** `test.TestRecoverFindsALatchedGroupWhoseVotersHaveAllMoved` and `test.TestStatusFindsALatchedGroupThatHasLeftSilentAddresses`.

**A second reader** paused the first voter of the next group, and the commands again found nobody. They asked that group's voters in turn, and a silent one used up the whole look.
Each now has a tenth of a second before the next is asked too (`test.TestStatusFindsAMovedGroupThoughAVoterOfTheNextIsSilent`). That costs up to ten small requests for a group that is slow to answer.

**A third reader** saw the test of silent addresses fail once the command waited for the homes again, and found a twin. The command believed the first voter to answer, even one that had had no datagram from the moved processes.
It now asks the other nine as well, and waits a fifth of a second for them (`admin.TestAVoterThatHasNotHeardOfAMovedGroupDoesNotHideIt`, which failed before). That costs ten small requests for each group that is down.

A fleet of one group had nobody to ask, until [its witness took that part](moved-groups-and-witnesses-do-not-meet.md).
