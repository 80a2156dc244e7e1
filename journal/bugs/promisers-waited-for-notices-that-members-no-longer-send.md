# Promisers waited for notices that members no longer send

**Found by** `TestARollCallGoesOnAsSoonAsItsMessagesGetThrough`, whose first seed took another path once a witness's log had a stamp. At `edbca18c` it fails for one seed in sixty.

**How it showed.** After lost notices, two processes took a founding, and the other three ignored it until their promises ran out. The roll call's timeout had grown meanwhile, so the group stayed down for over 20 s.

**Cause.** A promiser takes a founding only once all but one of the promisers have told it of their promise. They repeat that notice, but only while they are promisers. Two that had become members left the rest one short for ever.

**Fix.** Any message from a promiser's incarnation in the promised era counts as its notice, since it is that slot's own word too. Members with no leader ask everybody for votes, so one comes soon.

**Not chosen.** Members could go on repeating the notice. That needs a rule for when to stop, and a notice also says that its sender has no leader.

**Cost.** None.

**Test.** `TestPromisersThatMissedTheNoticesOfTwoMembersStillTakeTheFounding`.
