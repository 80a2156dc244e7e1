# An operator's own key could not rebuild a folder, or rotate the password

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With only her key, `pull --from` said that the bundle was not believed. With `ca.pem` it worked, but `rotate password begin` missed the voters' certificates, and advised a `pull` that could not bring them.

**Cause.** The check before each step compared digests of the voters' private keys, which only the authority can read. The runbook and the error of `pull` left out `ca.pem`.

**Fix.** A folder without the authority compares the voters' bundles instead. `pull` asks for `ca.pem`.

**Not chosen.** Believing any bundle that lists her key. That key is public, so anyone could make one.

**Cost.** None.

**Test.** `TestAnOperatorWithOnlyHerOwnKeyRebuildsAFolderAndRotatesThePassword`.
