# What one stolen certificate may say
<!-- topic: the protocol -->

## The problem
The security audit stole one voter's certificate, added an authority of its own to that voter's `ca.pem`, and formed a newer era with
four invented voters. The real voters never spoke to those four. But they believed the fifth when it fenced them.

Reading the code for everything else that is taken on one process's word found four more ways in, all open to the same thief:

- A `Ruling` admits a restarting voter to the thief's era, where it deletes its own log.
- A roll call of invented voters may include one real claimant, whose storage counts as the one bare slot. The thief needs no operator for it.
- A `Fork` latches a whole group.
- The thief picks its era's number, so it can pick the true one. Then its voter looks newer than the roster, and the gate lets it lead.

The first two matter twice over: a voter that the thief has won is a second real certificate.
An order signed with the thief's own key, `recover` included, moves only the thief's own processes, and so ends in one of these.

## Options
These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| the binary refuses an authority that the fleet's did not endorse | it is the thief's own process that would refuse, and one changed line undoes it |
| each era carries five certificates' signatures over its founding | an era outlives the authority that signed it, so rotation would have to sign it again or trust retired authorities for ever. Certificates enter the core. And the proof is in every copy of a disk, so it says nothing of who shows it |
| **one slot's word is never enough** | chosen |

What is true was committed by three slots, so a second slot can always confirm it, over a link that the receiver has checked against its
own authorities of the moment. Nothing is signed or stored, and rotation does not come into it. The rule is in `voter/evidence/reports.go`.

A roll call has no roster yet to confirm, so there each promiser tells the others, and needs four slots' word before it founds or installs.
Three would let a thief take two restarting voters; five would let one lost message spoil the call. An operator's order needs none.

## What it costs
- **Time.** One more round trip for a claimant, or for a voter that meets a leader it has not heard of. In the simulator the median restart took
  150 ms before and after, over 100 seeds, since it waits on heartbeats; the quickest went from 53 to 113 ms.
- **Recovery.** Of `go test ./internal/lab/sim -run Random -seeds 1-3000 -v`, 1,832 ended unaided before and 1,790 after, and 8 and 12 took over 20 s.
  All passed. The same seed takes another path after any change, so we cannot tell those differences from chance.
- **Two links, not one.** A claimant or a laggard that can reach only the leader waits until it can reach a second slot. A superseded voter that can reach
  only one is not told, though it is never ready.
- **A stricter handoff.** Three live voters elected nobody if one was new and the other two had both missed its admission. We thought that too rare to
  mend, until two overlapping handoffs and one laggard did it on demand. Now a learner must have stored the latest seating before its incumbent is retired.
  So of any two other voters, one either stored the newcomer's seat as a voter or has caught up past it since.

## A fork needs one witness
At first a fork too needed two slots (`afb69a5`). But then an older era with one survivor latched only itself, and the newer served on without writes that
had been saved. That traded promise 5 for availability against a liar, which is the wrong way round: a false latch costs a `recover`, and a missed one is silent.
So one live incarnation that meets one voter of the newer era latches both, as before.

We looked for a way to authenticate the witness, and each would ignore some honest one. The newer era cannot know its boot key, since it may have been seated
after the fork. And whatever a disk could prove is in the thief's copy too. So a thief can latch a group. It cannot name an era that `recover` would not write off.

## What is left
A roll call believes all five slots, by design. So while a group has lost its majority, the thief is a witness: it can say that it has a leader, or offer
a better log. And a promise is made on the caller's word, so the thief can keep a restarting voter waiting, and raise its term.
`roll_call = "manual"` stops the promises and the better log, but only a new authority silences the thief.
The models are unchanged: these rules only forbid steps.
