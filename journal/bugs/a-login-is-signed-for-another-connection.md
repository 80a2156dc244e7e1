# A command signed its login for another voter's connection

**Found by** one of the project's own tests or drills.

**How it showed.** The drain drill failed under the race detector: in `muster form`, two goroutines wrote the headers of one request. Without the detector that could crash the command, or have its login refused.

**Cause.** Two fixes met. A request [signs its login](one-voters-credentials-collect-passwords.md) in a hook that runs when it gets a connection. Dialling that connection [asks other voters](a-stolen-folder-poses-in-a-move-or-a-backup.md)
whether the process is seated. Those requests inherited the first one's context, and so ran its hook too.

**Fix.** They get a context of their own, which ends with the dial's.

**Cost.** None.

**Test.** `server.TestTheWitnessesOfASeatAreAskedOutsideTheRequestsContext`.

**A second reader** looked for twins by reading. Only `adminapi.WithLogin` sets such a hook, and only the check of a seat makes requests inside a dial. Its other request is written straight to the connection, and runs no hook.
