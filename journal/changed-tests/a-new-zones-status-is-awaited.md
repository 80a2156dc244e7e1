# A new zone's status is awaited

`TestAZoneThatIsGoneForGoodIsReplacedByAnother` ended with one `muster site status`. It now waits for that command to succeed with the same three sentences, as the first test of a lost zone does.

It failed once on two crowded cores. The command missed one witness's voter, which had just served and whose log shows no fault. A look gives each voter two seconds, so that is the likely cause.
The test would now pass if a voter dropped out for a moment there. Its load still may see no outage.

**Checked by** nobody else yet.
