# Twelve mutants that survived, and two false alarms

At `7f459d6c` twelve of 884 mutants survived, and a search of fresh seeds failed twice. Only the second seed showed a fault of the product, and it was at first taken for a false alarm.

## The seeds

**Seed 910005718 of `TestRandomHandoffsPastHeldWrites` was `not-linearizable`.** A create was saved, but never answered. Reads then told a client its fence.
A confirmed lossy `recover` kept the create, and gave up the later entry that those reads reflected. The check dropped the reads, so nothing explained why an update that quoted the fence succeeded.

Such a read now stays as a *glimpse*. It need not be explained, and can do one thing: give a session the fence or version that nobody else was told, if the owner (and for a version, the value) is the one that it saw, and the number is above the key's highest.
Owners and values are unique to their writes. So the only histories that newly pass are those in which an unanswered write has exactly the stamp that a client saw on it.
The simpler rule, that any quoted fence fits an unanswered write, would have passed a fence of a create that was lost.
`TestAFenceHoldsThatOnlyAGivenUpReadHasTold` fails without the change, and `TestAGivenUpReadExplainsOnlyTheStampThatItSawOfAnUnansweredWrite` pins what is still refused.

**Seed 910008057 of `TestRandomWithEvents` (a data group) failed `liveness`.** The simulated operator starts a `recover` every 1.5 s, without waiting for the last. Sixteen shared each survey, and each then had the chosen log read, on a disk that took 37 s for that.
So that process was ten minutes late for every roll call. The timeouts were doubling, and by reading the next would have been long enough.

The simulated operator was then changed, so that a repeat ended if an earlier command was still reading a slow disk. **That was a lighter workload, and hid a real delay.**
It has been undone: the workload is as it was, and [the product is fixed](../bugs/repeats-of-a-recover-queued-at-a-slow-disk.md).

## The mutants

No test has lost a step or a check.

| mutant | why it survived | change |
|---|---|---|
| a founding in a new subdirectory | a member now prunes only once its seat is kept | the mutant breaks both |
| floor: a promiser installs an outdated voter's founding | whoever has heard that process claim makes no promise | a new case loses its claims |
| a forgotten leader gives a refusal without a quorum | the restarts were too quick for any old seal to be deleted, so the leader had nothing to refuse | the group runs for 5 s before it is killed |
| copies: a witness's new leader says that it gave no receipt | a survey had to fall between an election and a receipt: 1 seed in 12 | a new scenario holds back the notes |
| a long tail for a witness that has not invited it | each note checks the invitation too | the mutant breaks both |
| events: they stay behind in a move | chance: of the random seeds, 30 caught it and 1 to 20 did not | a new unit test |
| consumers: a count stands in for the names | the failure named no check | it names one |
| laggards: snapshots pass for keeping pace | the same | the same |
| the proxy handles input before it knows who has hung up | it took a race, and the failure named no check | a new test, in which nothing else can find the hang-up |
| a founder that has vanished is given the doubled time | promisers now knock at the founder's port too | the mutant breaks both. The old one is now "a coordinator that has vanished", with a new scenario |
| a leader with long rounds is not busy | chance: about one seed in three caught it | a new unit test |
| a leader is blamed for hold-ups that all share | by reading, shared hold-ups also widen the leader's leeway | a new unit test |

**Second reading** (another model), by reading only:
- The glimpses are as strict, but for the histories that were wrongly refused. One can fill in only a stamp that the model does not know, and changes no value, owner or existence.
- The repeats of a `recover` were **lighter**, until that was undone. The old run hid no loss, but it did show a real delay.
- The mutants' tests only gain cases or names. `latchesBesideASleeper` now waits 5 s, so it no longer tries a kill straight after the restarts, when the leader has nothing to refuse.
