# After a long outage the Go client is slow to find a group whose voters have all moved

**Found by** the outside check of the promises.

**How it showed.** In [the check of the promises](../runs/promises.md), with seed 4205, five voters were killed and moved, and `recover` mended their group a minute later.
It served at once, but one Go client reached it after 10 s and the proxy after 21 s, and a `Ping` failed. Nothing was lost.

**Cause.** In a long outage the client asks about one voter a second: the four old followers, and then one address from elsewhere. That address was often one of the old voters again.
The client drew a hash slot, asked its owner's leader half of the time if that was another group, and otherwise drew one of `Addrs`. The fleet had two groups, and the proxy had been given only the old addresses of the one that moved.
So three rounds in four were wasted, which makes 20 s on average.

There was a second cause, which that run need not have met. A search ends when the group has no calls, and the next began with the first follower again.
A program that made short calls with gaps between them could go on asking the same dead voter.

**Fix.** The fifth question goes to another group's leader and to one of `Addrs` in turn, and leaves out the group's own voters unless there is nobody else. In a long outage a search goes on where the last one stopped.
The pauses between dials are as they were. So with one group down, a round takes about 5 s, and one round finds the group if the address that it picks is alive.

**Tests.** `client.TestEachRoundOfASearchAsksOneVoterOutsideTheGroup` and `client.TestShortSearchesTogetherGetBeyondTheOldVoters` both fail without the fix.
With it, the same scenario and seed kept the promise, and the proxy reached the group 3.6 s after `recover` had ended.

**Cost.** The client makes no more dials than before, but more of them reach a live voter, which then does a handshake: up to one in five, where in that fleet it was one in twenty for the proxy.

**A second reader** found that a search knew only one voter of each other group, its last leader, as it did before the fix. If those and all of `Addrs` were dead, it asked no live voter until a call to another group found that group's leader.
Half of the questions to other groups now go to a follower. The search only tries that group's lock, and asks the leader if it is taken, so two searches cannot wait for each other (`client.TestASearchDoesNotWaitForAnotherGroupsLock`).
`client.TestASearchAsksTheFollowersOfAnotherGroupToo` fails without this. The case was not run on real voters. The cost is that a round can be spent on a dead follower of a group whose leader is alive.

**Rejected.** Asking elsewhere at every second dial would save a few more seconds, but would put half of all clients' dials on the leaders that still serve.
