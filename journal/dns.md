# Outlasting DNS

**Problem.** [A DNS outage stopped every write](bugs/a-dns-outage-stops-every-write.md), and so did stale answers in a rolling restart. Each part of the program looked names up in its own way.

**Choice.** Two mechanisms, of which neither knows about marks or witnesses.

1. One resolver remembers each name's last address, also on disk, and asks only when a caller needs it. That covers DNS that is absent, slow or partly dead.
2. A leader already checked its followers' names. It now lists a follower by its bound address in the group's route while the name fails. That covers stale DNS, and `939c3e24` reads such routes.

These are single runs of three groups on three busy cores, and of six groups for the last row. The figures for `939c3e24` in the first four rows are from earlier runs on two cores.

| | `939c3e24` | now |
|---|---|---|
| DNS away for 25 s: longest gap in writes | 24 to 25 s | 0.1 s |
| a rolling restart to new addresses, with DNS 30 s stale | 15 to 25 s | 0.1 s |
| the first of two name servers dead | 4.6 and 7.1 s | 0.3 s |
| `status` then | all voters down | right, in 0.2 s |
| answers 3 s late | not run | 0.1 s |
| every voter killed and restarted without DNS | not run | 2.6 s |
| an idle voter's queries a second, with Kubernetes' search list | 2.29 | 0.22 |

A look-up is six queries with that search list, so the last figure is one in 28 s. Nearly all are the checks of names, which run every 40 s once a name has been right for a minute.
The price is that a name which goes wrong silently is noticed after up to 40 s, and not 10.

Witnesses are in no route. We expected their links to need nothing more, since a witness tells its members' bound addresses. But a data voter that restarted after all five had moved never
found one. So a voter with no link to a witness asks another of its own group where that is.

**Other options.**
- The first mechanism alone, as a five-line patch, cut the first row to 0.2 s, and left the second at 22 to 26 s.
- Learning addresses from the datagrams that arrive does not help a process that has just started, to which nobody has yet spoken.
- Bound addresses in every route need a new format, and make news of every restart.
- Dialling the remembered address first would never wait. But that address may have passed to another voter, and the connection would succeed. So a dial gives working DNS 250 ms, and failing DNS nothing.
  For the same reason a dial believes an answer that there is no such name. Datagrams are authenticated, and go to the old address regardless.

**Limits.** A process that has never had an answer for a name cannot reach it without DNS. That includes a new Go client, a voter on an empty disk, and `status` in a folder that it cannot write.
