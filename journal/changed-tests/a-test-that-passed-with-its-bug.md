# A test that passed with its bug

`client.TestALookupDoesNotWaitForTheGroupOfAWrongGuess` allowed 90.5 s, and a client gives up on the wrong guess after 90, so it also passed at 2d2e0b2. It now allows 30 s, and fails there.
- With `-old`, the audit's clients sent `ALIAS ... INHERIT` to voters of `2d2e0b2`, which rightly refuse it, and counted that as a breach. They now wait until the group's last old voter has stopped. No check has changed.
