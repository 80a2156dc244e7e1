# A record in doubt is the survivor of a lost one
<!-- topic: the protocol -->

## The problem
A witness that was restarted from three disks [let one restored host lose 100 of 100 writes](bugs/three-disks-of-a-witness-vouch-for-a-group.md).
Nothing tells that run from one in which the power failed before those writes: the three hosts that are left have the same bytes. So the groups cannot restart by themselves in either.

## Options
These were reasoned about. Only the last was built.

| option | verdict |
|---|---|
| Ask the operator, and keep the records | `recover --witness` did ask. A wrong answer loses writes with none of the guards of a loss, so fences and IDs are used twice |
| Delete the records | Safe, and the fallback beside voters of `85a9e87a`. But a group's recovery then lacks their tails and ceilings, and cannot say that its disks are certainly old |
| Add a flag to each record | It changes the wire format, so older data voters could not read the reply. The census, pledges and takeovers would each need a case for it |
| Take away each record's owner, and list a partner that never existed | Chosen. Every build already knows that state: a survivor that may be stale, taken by a founder that died. A serving group replaces it, and any other needs `recover` |

## What it gives up
- **A group with five sound disks needs `recover` too,** though a roll call of all five could vouch for itself.
- **So does a group that still serves, if both its records are in doubt.** Letting its notes end the doubt would spare it. But the record's owner may be an era that was fenced in the lost writes, and with that rule the model gives a stale answer.
