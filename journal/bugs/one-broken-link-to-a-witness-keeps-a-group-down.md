# One broken link to a witness's leader kept a group down

**Found by** an independent tester of the core (a model).

**How it showed.** In two ways. A witness's leader was cut off from the data hosts only, and the fleet served nothing. Or one voter could not reach it, was chosen as founder, and failed every roll call.

**Cause.** A data voter could ask only the witness's leader, over its own link.

**Fix.** After 400 ms with no reply on that link it also asks a follower, which relays the request. A relayed receipt counts as one to a process that is still linked, so it can only delay a `fenced` roll call.

**Not chosen.** Having the witness change its leader, or the roll call its founder. Each cures one case, and two groups with different broken links would make a witness change for ever.

**Cost.** Two more hops while the link is broken. A seated voter of a witness is now trusted to say which group has asked, as it is when it leads. A founder that reaches no voter of a witness still fails.

**Test.** `TestAGroupServesAndRestartsWithNoLinkToItsWitnessesLeader`.
