# An old gateway showed another ETag

**Found by** an independent tester of the connectors (a model).

**How it showed.** A record gave up a unique value, and another took it through a new gateway. One of `85a9e87a` then showed another ETag for the first record, and answered 412 to the right one.

**Cause.** Taking the value writes its former holder. Later gateways keep the ETag in a tag, and the old ones show the session's version.

**Not chosen.** The wrong answer is the old program's, so it can only be kept from serving.

- Releasing the value at the PUT cannot help, since that PUT may go through the old gateway. A new name for the alias would let old gateways give the value to a second record.
- A running gateway exits if the storage's lookup tags change, and one that starts fails if it cannot decode the settings. But no stored value does both. A gateway that its supervisor restarted between the two steps, or that was paused during the first, would serve for ever. Gateways of `edbca18c` would stop too.

**Fix.** The voters refuse it. Only Go clients from before `edbca18c` greet with `CLIENT PLAINACKS`, and such a connection gets `ERR` for any key, alias or consumer that begins with `udsf:`. So the gateway fails to start, with that message, and one that runs answers 500 once its voters have been upgraded. Other programs of that age are left alone.

**Cost.** One test of a flag for each command. Those gateways must be upgraded before the voters, or with them. Beside voters of `edbca18c` they still run.

**Test.** `TestAGatewayThatWouldShowOtherETagsIsRefused`, `TestAGatewayOfTheLastReleaseWorksBesideThisOne`.
