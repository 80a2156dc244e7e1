# One voter's credentials collect clients' passwords, and so open every group

**Found by** the outside review of `6876a3c`.

**How it showed.** A review said that its own group was at its own address. The Go client logged in there, and the same login read another group's sessions.

**Cause.** A password is a bearer secret that is the same in every group. Checking the certificate's group cannot help, since the thief has that group's.

**Fix.** A new password is also the seed of an Ed25519 key, and `users.json` holds the public key where it held a SHA-256. The Go client, package `goredis`, the proxy and the commands send a signature of the TLS connection in the password's place.
The password's prefix decides that, so a voter cannot ask for the password instead.

**Rejected.** A new field in `users.json`, which older voters would refuse whole. A proof from the stored hash, which every voter's folder has.

The first prefix made passwords longer, and of other characters, which broke a script that picked them out of the output of `muster user add`. They are now 26 characters of base 32 as before (`TestANewPasswordHasTheShapeOfAnOlderOne`).

**Cost.** The prefix leaves 100 random bits of 130, and one older password in a billion would be mistaken for a key. A login takes a signature and its check. Older voters do not accept a new password, so a rollback shuts its user out; the commands make the old kind until every voter that answers has level 4. TLS must not be ended on the way.

**Still open.** A stock client can only send its password, and Redis's protocol has no other login. A password of an earlier release is sent too, since voters hold only its hash, from which no public key follows.

**Tests.** `TestWhatOurOwnClientsSendToAnImpostorOpensNoOtherGroup`, `TestAProofIsGoodOnlyOnItsOwnConnection` and `TestAStockClientGivesAnImpostorItsPasswordButNothingOfItsCertificate`.

**A second reader** upgraded a fleet from 6876a3c and rolled it back ([the run](../runs/security-table.md)). By reading, an old voter that was down was overlooked, and would have refused the new password on its return.
The level in its roster now counts (`TestAnOldVoterThatIsDownStillDecidesTheKindOfANewPassword`). The steps of a rollback now say that new passwords must be replaced first.

**Another reader** looked for a way to narrow what is left, and found none. On a running fleet the proxy gave an impostor nothing that opened another group, which the first test above now checks, and the Go client did send an older password.

- *An older password.* The thief holds all that a voter does, so the proof must be one that the holder of a SHA-256 can check and cannot reuse. SCRAM's proof gives that holder the hash's preimage, which here is the password.
  A zero-knowledge proof of the preimage would do, and was not built, since rotating the password has the same effect. Voters cannot announce that they have learned a public key either, because the thief would deny it.
- *No TLS.* There is no connection to sign, so a thief could relay any challenge to another group. Whoever is on the path has the sessions anyway.

**We were wrong that stock clients have no other login.** TLS has one, and they now [log in by certificate](../certificate-logins.md).
