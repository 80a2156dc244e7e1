# An upgrade left a spare host on the old binary

**Found by** an independent tester of backups and upgrades (a model).

**How it showed.** A host had no voter during an upgrade from `939c3e24`, which succeeded. When another host died, the spare could not read the files that gave it voters.

**Cause.** Commands reach a host only through its voters.

**Fix.** A `muster up` that runs no voter restarts by itself once another binary that runs has been installed. That of `939c3e24` listens on no port and never looks at its binary, so nothing can restart it from afar. An upgrade from that release therefore ends with an error that names each spare. That of `85a9e87a` can read today's files, and starts its voters from the installed binary.

**Cost.** A spare takes a new binary before `muster upgrade` has tried it, and takes the old one back in the same way.

**Test.** `TestASpareHostTakesUpANewBinaryByItself`.
