# An ended subscription's notices went to a new one with its ID

**Found by** an independent tester of the connectors (a model).

**How it showed.** Another client reused the ID, naming only record y, and was sent x's contents.

**Cause.** A parked notice knew its subscription only by key.

**Fix.** A subscription keeps a nonce from its creation, and each parked notice has it.

**Cost.** One more part in a stored subscription, which earlier gateways ignore.

**Test.** `udsf.TestANewSubscriptionGetsNoNoticeOfAnEndedOneWithItsID`.
