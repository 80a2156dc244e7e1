# Hosts that are gone are in the bundle

`TestADeadHostThatCouldNotBeRevokedIsGivenNoVoters` deleted the folder's `gone` file to stand for a folder that did not know of a dead host. [The bundle now says so too](../bugs/status-omits-an-unfinished-removal.md).
So the test first requires that such a folder gives the host no voter, and then reaches its old case by adding the host again.
It also awaited a wholly healthy `status` while two dead hosts still had their keys, which was the bug. It now awaits every other check there, requires the advice, and awaits them all after the removal.

**A second reader** found it stricter: every old step remains, and the whole `status` is still awaited at the end.
