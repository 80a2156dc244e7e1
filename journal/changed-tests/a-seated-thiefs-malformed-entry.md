# A seated thief's malformed entry

The test of that open bug has become the case "cut short" of `TestAMalformedEntryIsRefusedAndTheGroupGoesOn`. It sends the same entry, no longer excuses the promises, and requires that all five voters stay seated.
The front end's test backend now also panics if a follower would refuse what it is asked to propose.
A second reader checked this: the entry and the wait are the same, the new test demands more, and the change to the backend only adds a check.
