# A shutdown notice replaced the one that mattered

**Found by** an independent tester (a model).

**How it showed.** Three voters lost their incarnations to full disks while a witness was down. All five then got SIGTERM, and started on their own disks at new addresses. The group latched, since "the incumbents are silent".

**Cause.** A manifest had room for one shutdown notice. A claimant kept its seated key's there, and at SIGTERM replaced it with that of a key which no roster names.
A claimant that was still waiting to write its manifest stored none at all.

**Fix.** A manifest keeps both. The earlier stays in the field that release 7 reads. A claimant with no manifest writes one as it shuts down.

**Cost.** One more signature in such a manifest.

**Test.** `TestAClaimantThatShutsDownKeepsTheNoticeOfItsSeatedKey`.
