# A new zone's status is awaited

`TestAZoneThatIsGoneForGoodIsReplacedByAnother` ended with one `muster site status`. It now waits for that command to succeed with the same three sentences, as the first test of a lost zone does.

It failed once on two crowded cores. The command missed one witness's voter, which had just served and whose log shows no fault. A look gives each voter two seconds, so that is the likely cause.
The test would now pass if a voter dropped out for a moment there. Its load still may see no outage.

**Checked by** a reader who did not write it: as strict about the layout, and gentler about the moment. The command must still succeed, with the same three sentences.
No command runs during the wait, and `wantAsDeployed` comes before it unchanged, so a wrong layout cannot pass. The wait is inside the load.
It would now miss a voter that fails just then and returns by itself. Nothing promises that each voter answers every look within two seconds. The cause of the one failure is still only inferred.
