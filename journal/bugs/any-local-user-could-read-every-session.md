# Any local user could read every session

**Found by** a model that read the documents. They admitted it.

**How it showed.** With default settings, a voter, the proxy, the gateway and the page on loopback served whoever connected.

**Cause.** Loopback was taken to mean the operator, but every user of the machine shares it.

**Fix.** `internal/serve/loopback` asks the kernel who made the caller's socket, once for each connection. Root, the process's user and the owner of the fleet's folder need no password.
A voter makes any other log in. The three others have no password in that mode, and refuse.

| trap | rule |
|---|---|
| A closed socket shows the user 0: at once on older kernels, and after some 40 ms on any | there root's ID does not count. The first version never counted it once a socket was closed, and so dropped all of 200 commands that root sent without awaiting a reply |
| A lookup falls back to a listener on that port | only the states of an accepted connection count |
| A caller resets, and an owner's connection takes its port | our own end must still be connected after the lookup |
| A user namespace shows every outsider as 65534 | there that ID is never an owner |
| `CLIENT SPLICE` has a follower dial the leader, as the fleet's user | a caller that had to log in may not splice there |
| The kernel lacks `sock_diag` | `/proc/net/tcp` is read. As the only way it was rejected, since it lists every socket for each connection |

A Unix socket would need none of that, but stock cluster clients follow `MOVED` to a TCP address.

**Cost.** 6 µs for each new connection on loopback, and nothing elsewhere. A program that closes its connection before it has been accepted may be refused, since nothing then says whose it was. It has had no reply.
Other users' programs need a login, or an option.

**Why that cannot be mended.** Take two runs, in which the owner and another user send the same bytes from the same port, close, and are accepted late. The kernel has by then replaced each caller's socket by a remnant with no user,
and a TCP segment names none. So the server sees the same in both, and must refuse the second. Only a privileged packet filter could record the user earlier.
A tester (a model) agreed, for unprivileged TCP on this kernel. A socket filter that held back the FIN might mend it, but an ordinary user was refused one.

**That tester's find.** Another Unix user with an operator's folder could no longer back up or restore, since the check of a witness's seat sent no login on loopback. It now does. `bench`, `proxy --dir` and `udsf --dir` send `MUSTER_PASSWORD` there.

**Tests.** `TestOnLoopbackOnlyTheFleetsOwnUserAndRootNeedNoPassword`, `TestAStrangerMustLogInWhereOthersNeedNot`, and those of the package.
