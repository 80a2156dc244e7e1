# The audit allows `ErrUnknown` after a roll call and a move

The audit requires that each `ErrUnknown` has a cause that the documents allow, and they now allow [one more](../bugs/a-move-hides-a-recover-from-a-write-in-doubt.md). It accepts that error's text only in a fleet that moves hash slots, and only if some group began an era during the call.
Without this, `-fleets resizing -duration 80s -only 'kill three to five|kill five, start four'` failed on 19 such calls, and on nothing else.
That is less strict than before, by the cost of that fix. It does not check that the write's own hash slot moved. The write is still judged as applied once or never.

A second reader read this, and agrees that **it is less strict about availability,** and as strict about lost and doubled writes. The allowance could go again if the client asked the hash slot's former group what began its era. That has not been built.

**That allowance has been removed,** since [its cause is fixed](../bugs/a-roll-call-and-a-move-leave-a-write-unknown.md). A second reader found nothing of it left in the audit.
