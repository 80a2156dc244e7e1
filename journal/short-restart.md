# A witness still waits for all five slots: the short restart was rejected
<!-- topic: the protocol -->

## The problem
After a power cut, one dark host of a witness keeps all its groups down until an operator acts. So does a third voter that restarts while two are down. Both break promise 4.

## The design
A reviewer (a model) proposed four rules.

1. After a minute, a witness restarts *short*, from three current disks. Its records are then [in doubt](records-in-doubt.md).
2. Only a roll call of all five data slots may take such a record. The log must still fit it.
3. A founder gives up if a witness restarts short between its readings.
4. That era sends no note until all five slots have stored its founding. Its first note ends the doubt.

The claim was that nothing is lost if the group has at most two unsound slots, or the witness has at most two that are absent or unsound.

## What the model shows
The reviewer's model had no tails and no changes of the list. [witness.pml](../spec/witness.pml) has both, and now has these rules under `SHORT`. The claim holds within these bounds. Operators and handoffs were left out.

| what is sound | records | entries | states |
|---|---|--:|--:|
| the witnesses | a pair and a replacement, any of which restarts short | 4 | 704,801 |
| the group | a pair and a replacement, of which the first does | 4 | 1,378,428 |
| the group | a pair with drops, both of which do | 4 | 22,073,950 |
| the group | one that does, and is joined by a second | 5 | 16,865,218 |

Breaking any of the four rules gives a stale answer. So does forgetting a record's tail or its list. Today's records in doubt forget their lists, so they would need a new form.

## The counterexample
The claim is weaker than today's promise, which lets any of a group's disks go back, and two of a witness's.

1. The witness's voters D and E miss some writes. A, B and C store their receipts.
2. The power fails. The group's disks are restored to before those writes, and so is A's.
3. B and C take over a minute to boot, on their own latest disks.
4. A, D and E restart short. All five data slots fit the old record, and vouch for it. The group serves without the writes, and nothing latches.

Today the witness waits for B and C, the group latches, and the right disks bring every write back. So the design lets a slow machine cost a right answer.
The model's mutant "a short restart" finds the stale answer. `TestAWitnessWaitsForDarkSlotsThatAloneShowARollback` plays these steps on today's code.

## No other rule avoids it
Take a second run, in which the power failed before those writes, nothing was restored, and B and C are dead. Every running process has the same bytes as in step 4. A rule that restarts there restarts here.
Asking for four slots only moves the line: restore A and B, and let C be late.

## What it would not have mended
- **Five hosts that carry both levels.** The dark host has a slot of every group, so none has five to vouch with.
- **A dark zone** (promise 146), for the same reason. Its groups would still need `recover --all`.

## The choice
It was modelled, and not built. It would end the outage where witnesses have their own hosts, at the price of the loss above, which takes a rollback of three data disks and of a witness's disk together. Right answers come first, so the wait stays, and `muster site lose` is the operator's word that the host is gone.

The proof does not cover a third voter that stopped in good order beside two that ran on. [Two designs for that](bugs/a-restart-on-its-own-disk-needs-help.md) have failed.
