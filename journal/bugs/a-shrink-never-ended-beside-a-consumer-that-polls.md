# A shrink never ended beside a consumer that polls

**Found by** an independent tester (a model), on real processes.

**How it showed.** Sessions kept expiring, and a consumer read all their events every 8 s. It caught up 15 times in two minutes, and the shrink gave up.

**Cause.** A group gives its last hash slots away only when every expiry is acknowledged. Its leader stopped expiry for five seconds after an acknowledgement, and so always began again before the next poll.

**Fix.** Each pause is twice the last, up to 320 s. A pause still begins only once the consumers have caught up, and it now ends ten seconds after the command's last order.

**Cost.** Beside such a consumer, the group's last sessions expire later by up to twice the time between its polls.

**Test.** `TestAGroupGivesAwayItsLastHashSlotsBesideAConsumerThatPollsRarely`.
