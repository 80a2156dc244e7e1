# Failed logins, refusals and orders are logged at a bounded rate
<!-- topic: monitoring -->

## The problem
A wrong password and a `NOPERM` left no line, and `user add` and a backup were logged without their operator. But anyone who can connect can fail a login, so a line for each would let a stranger fill the disk.

## The bound

| option | judgement |
|---|---|
| one token bucket, as the proxy's warnings have | A program that retries one wrong password would use it up, and hide every other line |
| a bucket for each caller | A stranger chooses how many callers there are |
| **each different line once in ten seconds, up to 200, and a count of the rest** | Chosen. A retry loop costs two lines a period. Each kind has its own bound, so only an operator can crowd out an order |

## What a line holds
- No key, since keys name subscribers. So a refusal names the command, and not the failure's text.
- A failed login names its user only if there is one of that name, since a password is sometimes sent in its place.
- An order names the key that signed it. The login would not do: all operators share `muster.operator`, and on loopback there is none.
- The questions that `status` and other commands poll with are left out, though they are signed too.

## What it is not
The lines are a process's own log, so whoever holds its host can change them. A flood from over 200 addresses hides other failed logins, apart from their count.
A voter names a follower that has relayed or spliced a client, and a proxy in place of its programs. A change of users in a folder that the voters share is no order: the bundle's history has it.
The gateway logs a failed TLS handshake only if it refused a certificate.

## Failed handshakes
Voters first logged none, so nothing named a client that distrusted the fleet's authority. Their client and HTTP ports now do (`TestAVoterLogsFailedHandshakes`).

- It is a kind of its own. As `login-failed`, the clients that give up in a storm of reconnections would crowd out the wrong passwords.
- The line has one of a few fixed reasons, or the name of the caller's alert. Go's own errors can quote what the caller sent.
- A caller that leaves before its hello is read gets no line, since that is what a load balancer's probe does. One that leaves later does, since some libraries send no alert when they distrust a certificate.
