# A test sends its wrong retirement to the hosts itself

`TestAHostIsNotRevokedWhileARetiredGroupHasSessions` signed a fleet.toml that retires a group in use, and left it to the next command to send that.
Commands [no longer do](../bugs/an-unsent-shrink-retires-a-group-in-use.md). The test now sends it, and requires the same refusal.

A second reader (a model) found it as strict: it reaches the same state, and fails if any host is missed.
