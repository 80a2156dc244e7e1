# Under its unit, a proxy never saw a rotated password

**Found by** an independent tester of assumptions about Linux and systemd (a model).

**How it showed.** After a rotation, every command got `ERR not applied: ... WRONGPASS`, and the unit stayed active.

**Cause.** `LoadCredential=` copies the file once, so the proxy reread an old copy.

**Fix.** A proxy that has such a copy shuts down when most of a group refuse it, and systemd restarts it with a new one. Reading the real file would need no restart, but the unit's dynamic user may not, and that file should stay root's alone.

**Cost.** A rotation closes the programs' connections once. Unless the operator restarts the unit first, commands fail for about a second.

**Test.** `programs.TestAProxyInItsUnitExitsWhenItsCopyOfThePasswordIsRefused`.
