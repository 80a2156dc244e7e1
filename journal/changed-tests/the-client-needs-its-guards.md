# The client needs its guards

The Go client [no longer serves voters from before `939c3e24`](../bugs/the-client-ignored-refusals-of-its-guards.md).

- The test that a voter without positions is used unchecked is now its opposite, `TestAVoterThatRefusesAGuardGetsNoCall`.
- Two tests of a voter that does not know `WITHPOSITION` have gone with the code that they tested.
- The test that an acknowledgement waits without `CLIENT PLAINACKS` keeps its other half, as `TestAnAcknowledgementDoesNotWaitForItsAnchorsMove`.

A second reader (a model) found the remaining tests as strict, and the suite **narrower** by the builds that are no longer served.
