# `status` was healthy while clients trusted a stolen host

**Found by** a reader of the documents (a model).

**How it showed.** After `host revoke`, `host add` and a join, every check passed. Clients still accepted the old certificates, and stock ones would give them their passwords.

**Cause.** [Only a new authority](../unsafe-defaults.md#clients-know-nothing-of-revocations) shuts a thief out of clients, and nothing remembered that one was due.

**Fix.** `host revoke` notes the issuing authority in `hosts.json`, and the check `authority` fails while `ca.pem` has it. The note outlasts `host add` and merges.
`host remove` makes none, or every replacement of a machine would need a new `ca.pem` at every client.

**What is left.** The thief is trusted until the rotation, and `status` cannot see whether clients have the last `ca.pem`. Release 7 ignores the note, and drops it when it changes the hosts.
The wildcard stays too. Listing the hosts would not stop the thief from posing as any voter, since every certificate must have the fleet's server name. It would protect only other machines of the domain, from programs that trust `ca.pem` for those.
And it would bring back [an outage](a-voter-that-has-moved-fails-the-name-check.md) for a folder that is started on an unlisted spare, which release 7 documents. The fix in sight is to require `host add` for spares, and have it renew every certificate.

**Cost.** A script that awaits `status` after `host revoke` must rotate the authority.

**Tests.** `TestAStolenHostIsListedUntilClientsRefuseIt` and `TestARevokedHostIsCutOffAndANewMachineTakesItsName`.
