# Stock clients log in by certificate

**The problem.** [A stolen voter collects the passwords that stock clients send](bugs/one-voters-credentials-collect-passwords.md). A signature in a TLS handshake is useless on any other connection.

| option | |
|---|---|
| certificates signed by the fleet's authority | `user add` would need the authority's key, and they would need expiry, renewal and revocation of their own |
| a certificate for the Ed25519 key that a password already is | a prototype worked with three libraries. But the password goes on existing, so forbidding it takes a new field in `users.json`, and released voters refuse a file with an unknown field |
| **a random P-256 key, whose hash stands where a password's would** | such a user has no password to send. The file's format is unchanged, and rotation and removal need no new code |

The hash is SHA-512/256. With SHA-256, which old passwords use, the public key would itself have been a password.

The handshake alone logs the client in, so no library needs a made-up password. Voters ask only for certificates of the issuer `Muster user`, and ignore others, so a client that has one for another purpose is unaffected.
A certificate of that issuer which is no user's leaves the connection logged out, even in a fleet that needs no password. Otherwise a client would gain every right by being removed.

**Cost.** A voter verifies one more signature in such a handshake. That was not measured. `--certificate` is off by default, since it needs TLS and scripts read a password from `user add`.
