# A leap ahead puts the date in doubt

`voter.TestAVoterWhoseClockHasJustBeenSetBackDoubtsItsDate` required no doubt just after the voter's own clock had leapt an hour ahead. A machine that wakes from a suspension sees the same readings, and would give `PXAT` an hour too long.

It is now `TestAVoterWhoseClockHasJustBeenSetDoubtsItsDate`, and requires doubt there. Its other cases are unchanged, and a step of one second ahead must raise none.

A second reader (a model) found it as strict. The reversed case asks for a refusal where a wrong expiry was possible, and the new one keeps the doubt from spreading to small steps. The doubt lasts only until the answers to the next question, which the step brings forward.
