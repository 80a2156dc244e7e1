# Defaults that were called unsafe

A model that read the documents listed five. Most are fixed: [loopback](bugs/any-local-user-could-read-every-session.md), [a removed user](bugs/a-host-that-was-behind-admitted-a-removed-user.md),
[backups](bugs/a-backup-was-unencrypted-or-unproved-by-default.md), [sent passwords](bugs/musters-own-clients-sent-an-old-password.md), and [the default user's connections](bugs/default-connections-outlive-their-password.md).
The first two sections below still hold. The others are the arguments by which those defaults once stayed, and which [did not hold up](#the-check-of-these-arguments). What survives of them is that an older fleet's unattended backup
may be unencrypted, that users' certificates do not expire, and that a password is sent where TLS is off.

## Clients know nothing of revocations

In one run a host is in service, and a client reaches only it. In the other it has been removed, and a thief runs its disk and diverts the client there.
The client has the same `ca.pem` and sees the same handshake, and must accept it in the first. So only a change on the client's side can tell the two apart, which is what rotating the authority is. After `host revoke`, [`status` fails until then](bugs/status-was-well-while-clients-trusted-a-thief.md).

| option | why not |
|---|---|
| `host remove` rotates the authority | every client that lacks the new `ca.pem` is cut off |
| certificates that last hours | the authority's key would have to be online, and a fleet that was off for longer could not restart unaided |
| the Go client learns revocations from voters | it helps only a client that has reached an honest voter since it started, and no stock client. This was not built |

## A certificate is good for its host's domain

A voter may be started on any host of its domain, and stock clients must accept it there. A thief at that address shows the same certificate.
Take a name in that domain that the fleet's files lack. In one run it is a spare, to which an operator later moves a voter's folder. In the other it is an unrelated machine. The certificate is issued from the same files in both, so it covers both names or neither.

A list of the fleet's hosts in place of the wildcard was tried. The spare then failed the name check in `TestAStockClientAcceptsAVoterAtTheHostsThatItMayMoveTo`, which is [the earlier bug](bugs/a-voter-that-has-moved-fails-the-name-check.md): four libraries lose the group whenever that voter leads.
It was undone, since it protects only programs that trust `ca.pem` for other things than Muster. Among the fleet's own hosts it changes nothing.

## An unproved backup can be restored

A backup of an earlier release has no signature, and must open. A forger can write the same bytes. A new fleet, which is where a restore usually goes, knows no key of the old one either.
So the plan says what is known, and its confirmation is good only for those bytes.

## `muster backup` without a recipient

The only keys at hand are the fleet's. They are rotated, and are lost in the very disaster that a backup is for, so encrypting to them would lose backups.
Refusing would stop nightly jobs that work today, unattended, and leave those fleets with no backup. `manifests` does refuse, since someone is there to read that. So does `backup` at a terminal, if the fleet uses TLS (`TestAnOperatorMustChooseToLeaveAProtectedFleetsBackupUnencrypted`). That covers a new fleet whose operator tries the command before scheduling it.

## A host that has been away admits a removed user

It cannot know of the removal until another host tells it, and it asks every second. Refusing logins meanwhile would also refuse them where nothing was removed.
Users' certificates do not expire, for the same reason that passwords do not: an expiry would cut off programs at a time that nobody chose. Both end with `user rotate` or `user remove`.

## Loopback needs no password

That is part of the fixed interface, and programs add users to such fleets while others send no password. `client_password = "required"` ends it.
Web pages are kept out: the HTTP ports check `Host`, and the client port closes a connection that speaks HTTP.

## An old password, or any without TLS, is sent

Voters hold only the SHA-256 of a password from before `939c3e24`. A proof that is keyed by that hash could be made by any voter's thief, with no client's help.
A new verifier needs the password, and a client that fell back for voters without one would fall back for a thief too. So the password's form must decide, and rotating it is the fix.
Without TLS there is no connection to bind a proof to, and a thief could relay one. It would then hold a connection with all the user's rights, until the same rotation that would end the password. Only a listener that cannot send would lose anything, and it reads every session that passes anyway.

## The check of these arguments

A second reader (a model) read them, and ran nothing. The sections on a host's domain, on no recipient and on sent passwords have been added to since.

| argument | verdict |
|---|---|
| revocations | holds for a client that has only `ca.pem`. The third option is a partial fix that nobody has tried |
| a host's domain | **unproved.** A list would stop a thief from posing as the domain's other machines, and would fail only unlisted spares. That bug's clients check the name that they dial |
| unproved backups | holds for unsigned ones. A restore could still demand the expected signer, or a flag |
| no recipient | a choice. It does not cover new fleets, which have no nightly jobs yet |
| a host that has been away | holds only if a host that reaches no other must admit users. Without `muster up` it asks every 5 to 10 s |
| loopback | holds: the interface says so, and both guards against web pages are in the code |
| sent passwords | holds for old ones. Without TLS a proof could be relayed, but would still hide the password from a listener |
