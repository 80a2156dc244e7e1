# The drill's stuck move

`TestShortDrills/resize` failed once on a crowded machine, because its source never froze. The scene killed three of the target's voters, recorded a move, and relied on `move --finish` to send the order.
That command rightly sends none once the target has latched, which is two seconds later. With a delay of three seconds before the command, the scene failed in the same way. The source's marks were not late.
The drill now sends the recorded order itself, as other tests of frozen moves do. It still requires that `move --finish` fails and that `status` says that the move is stuck, within the same time. With that delay, all four such scenes pass.
A second reader checked this, and found it as strict. The move, the faults, the checks and their limit are the same, and an order that is refused fails the step.
