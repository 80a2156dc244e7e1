# GetMany outlasted its bound

**Found by** an independent tester of the Go client (a model).

**How it showed.** With a group down and no deadline, a read of 20,000 keys had not returned after 150 s.

**Cause.** Each wave began its own 90 s. So did each new try of a write whose aliases were revoked, and of `Modify`.

**Fix.** All calls of a `GetMany` or a batch share one bound. Those loops begin no new try after 90 s.

**Cost.** A batch that needs more than 90 s of a healthy fleet must be divided.

**Test.** `client.TestAllTheWavesOfManyCallsShareOneBound`. The loops' bounds have no test.
