# Muster's own clients sent an old password

**Found by** a model that read the documents. They admitted it.

**How it showed.** Over TLS, the Go client, the proxy and the commands signed the connection only with a password that begins with `MUSTER`. They sent any other, so a thief of one voter's folder could collect it, and use it in every group.

**Cause.** Voters hold only the SHA-256 of such a password, and [no proof can rest on that](../unsafe-defaults.md#an-old-password-or-any-without-tls-is-sent).

**Fix.** `password.ToSend` refuses it, and the caller fails as if the password were wrong. A repair of aliases signs with the operator's key in its place.
The logins of Muster's own parts are still sent. None reads a session, and the operator's gives no order without a signature.

There is no option to send it anyway. It would exist only for old programs, and one rotation does as much.

**Cost.** Such a password must be rotated before those programs are upgraded. One that an operator chooses serves only stock clients.

**What is left.** Stock clients send any password, unless they have a certificate. So does every client where TLS is off.

**Test.** `TestAnOlderPasswordIsHashedAsBeforeAndNeverSent`.
