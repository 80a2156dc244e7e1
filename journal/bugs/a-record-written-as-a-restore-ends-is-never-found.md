# A record that was written as a restore ended was never found

**Found by** an independent tester of the connectors (a model).

**How it showed.** A gateway ran beside a new fleet while a storage with other lookup tags was restored. It confirmed up to 109 PUTs that no later search found.

**Cause.** It compared the tags once a second, and requests were not tied to that.

**Fix.** After any loss, a request first has the settings read again. A check at its start is not enough, since the request's own call may be the one that waits for the restore. So the client has `Raw.UntilLoss`, under which no call is sent once a further loss is known. A client finds a loss only where it has written, so a gateway writes in each group as it starts.

**Cost.** A loss in any group fails all the requests then in progress, and later ones need the group of the settings once.

**Test.** `udsf.TestNoWriteGoesByTheSettingsFromBeforeARestore`.
