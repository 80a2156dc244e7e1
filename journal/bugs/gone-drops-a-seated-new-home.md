# After a power cut in a rebalance, `host remove --gone` never finished

**Found by** the outside review of `6876a3c`.

**How it showed.** It dropped a second home at which the slot had been seated, and gave its port to the dead host's slot. The old process kept that port, so the group stayed latched.

**Cause.** No process shows a roster after a power cut, and the command took that to mean that the move had not happened.

**Fix.** In a group that is down, a second home is dropped at once only if its process stands by. Otherwise a survey says which of the two disks a roll call would choose, and the command refuses if neither can be judged. No port is given out at which a process answers or a second home was, and `muster up` stops a standby that the file leaves out.

**Cost.** One survey for each such group.

**Test.** `TestADeadHostIsRemovedAfterAPowerCutInTheMiddleOfAMove`.

**A second reader** also let the seated new home be the host that died in the power cut. The slot went back to its superseded storage, `status` advised `recover`, and that lost nothing.
