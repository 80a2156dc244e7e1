# Identity: a process is its boot key, and addresses only say where to look
<!-- topic: the protocol -->

## The problem
The gate had always judged boot keys. Everything around it still took an address for a process, and every test agreed, because no two
live processes in them ever shared one. On Kubernetes a copy has its original's name, and a restart has a new IP address. An outside
trial started real processes that way, and found four faults with that one cause:

| what was done | what happened | why |
|---|---|---|
| five voters on `--bind 0.0.0.0`, and a copy of the leader's disk | the copy was seated, and the original refused | all had the bound address `0.0.0.0:20001`, so any claim "displaced" the leader, which never hears from itself |
| the leader's pod replaced under its name while the old process lived | every redirected client got `CLUSTERDOWN`, and `status` said that the group served | the directory dropped any process with this one's name, and redirects went by name |
| a refused process with the leader's name | another slot's restart never rejoined | the directory kept one process for each name |
| five copies under the old names, then `recover` | two eras acknowledged conflicting writes | nobody ever dialled a bound address, and a probe that reached a voter reported only "not gone" |

The rules that replace this are in [design.md](../docs/internals/addresses.md). This page has the choices behind them.
Unless it says that something was seen, an option was rejected by argument and not built.

## One copy of a broadcast
A directory keyed by boot key has several entries that lead to one process: its own, its dead predecessors', and its name in `fleet.toml`. Each
has two addresses. Sending to each entry would repeat every claim and survey several times, just when a whole fleet is restarting.

The voter cannot remove the repeats, because two entries with the same name and the same bound address may be two live processes, one of them
reachable only over a link that it dialled. Only the transport knows who is at the end of a link. So a broadcast is one envelope with a list of
entries, and the transport gives each boot key one copy. A survey that widens can still arrive twice, so a process remembers the latest nonces,
since an answer costs it a read of its whole log.

## Who finds out that a name leads elsewhere
| option | |
|---|---|
| the leader dials its own name | Wrong. A pod's `/etc/hosts` maps its own name to its own address, whatever DNS says, and Debian maps it to 127.0.1.1 |
| assume it when another process speaks under the name | Misses a name that is merely late, and a copy that cannot write its disk and so says nothing. Kept as a reason to check sooner |
| commit the address for clients in the roster | One answer for all, but a new kind of log entry for a hint, and each change would void a contest |
| **each process checks the leader's name; the leader believes two followers** | Chosen. A name that resolves to the bound address alone costs a lookup and no handshake. A fleet of IP addresses costs nothing |

That is eight lookups in ten seconds for each group: four of the leader's name, and the leader's of the other four.

The first draft of the rule used the bound address only if the name led to *another boot key*. After a restart with a new IP address the name
leads for a while to *nothing*, and leadership returns to the restarted voter after ten seconds, which is less than a usual DNS lifetime. So the rule is now
"the name does not lead to it, and its bound address does". Silence at the name must be seen twice, since a client that verifies host names cannot use an IP address.

A leader on a wildcard that has lost its name has no address left. Guessing one from its interfaces was rejected: in a container that address is
private to its host, and others would take refusals there for its death. It hands leadership over instead, and does not get it back until its name returns.

A refused process used to answer `CLUSTERDOWN`. One that has a voter's name now redirects, because the clients that reach it were looking for that
voter. The others still refuse: someone who dials a copy at an address of its own should hear what it is.

## Remembered verdicts
A killed pod's address refuses connections only until its network is torn down, which may be before any survey. So a hang-up prompts one probe,
and "gone" is remembered. Dropping the verdict on hearing from that boot key is not enough, because **followers do not speak to each other**. With
only that rule, a firewall that rejected three voters for 20 ms each, five seconds apart, later let three copies fork the group
(`sim.TestVerdictsThatWereWrongForAMomentDoNotAddUp`, with the mutant "verdicts never reviewed"). So a process probes again every two seconds while it has a
leader, and a survey uses a remembered verdict only at its deadline, where a fresh probe has met silence.

## What the simulator found
It used to deliver a message to any live boot key, whatever the addresses. It now models names, sockets and links, and demands that a group come to
rest before duplicates are killed. Against the first version of these rules, which already passed all four of the trial's reproductions, it found:

- A copy with both the leader's name and its bound address was refused but did not redirect, since it looked like a restart in place. (The default seeds.)
- Such a copy often could not find the leader at all: both addresses led to itself. A leader whose name leads elsewhere now calls that name. (2 seeds of 2,500.)
- Two claimants of one slot that both held a `replace` order overwrote each other's name in the roster for ever. This was an old bug, hidden because one of
  the two was always killed before liveness was checked. (1 seed of 2,500.)
- A pause during a sync inflated one learner's estimate of its disk so far that it took over 100 s to show its group's latch. It was slow, not stuck. (1 seed of 2,500.)

Random search now finds this kind of fault unaided. With `go run ./tools/mutants -seeds 600`, a leader that counts itself as departed was caught by seed 434,
a process that takes its namesake for itself by seed 51, one directory entry for each name by seed 77, and redirects always by name by seed 29.

Two new mutants survived at first, both because the call to the leader's own name, or the claimant's noting of whoever greets it, covered for the rule that had
been broken. One scenario now takes the names away, and the other mutant breaks both rules.

## What is left
- A firewall that rejects, or an IP address that is reused or duplicated, still looks like death.
- Two processes that nobody can dial (on wildcards, and having lost their names) cannot reach each other. Random runs allow such processes in one slot only.
- An era that `recover` has written off is greeted at the addresses in the recovered log. If the backup predates its voters' last moves, only their names can lead to it.
- A stock TLS client that verifies host names, and not the fleet's server name, fails for as long as it is redirected to an IP address.
