# Founding an era with witnesses
<!-- topic: the protocol -->

## The problem
Marks could show that a group had been rolled back, but could not stop an earlier era, and a fleet of one group had none. A roll call needed all five slots, so with one zone dark, one clean restart stopped a group.
With witnesses a founder takes the group's records. [The design](../docs/design.md#a-power-cut) has the rules, and [witness.pml](../spec/witness.pml) models the Takes, the fit and the tails. Building it showed no fault in the model.
This entry is about what the model leaves out: seals, absent slots, `form`, and an operator's plan.

## Choices
**The founder keeps almost no state.** `evidence.Takeover` maps the witnesses' latest answers to the next requests. After any Take, Create or Delete, that witness is read again, and all is judged afresh. The era is founded once every reading shows it as the owner.
Handling each status of each request would save one round trip, but needs separate paths for a failed Take, a repeated reply and a rival. The survey uses the same functions, so its verdict and the founder's cannot differ.

**The Takes come before the log is loaded,** on the summary that the recheck made. A log can grow in between, so it is judged once more after loading. The other order would need one more scan of the whole log, to see that the promise still stands.

**A log that does not fit is passed over in a plan, but still latches the group** if it outranks those that fit. The model would let the group go on. But a witness that has been rolled back looks just like that.

**An absent slot has a boot key that is no point of the curve.** The zero key was the first idea. It is a point of low order, for which signatures can be forged, and it already means "whoever is at this address". The second was the byte 2, which several tests use as a real key.

**A process on superseded storage is left absent, and an empty one is seated.** Seating the first would make a refused copy count. The second would be seated by a handoff anyway.

**`form` takes what an unfinished form has left, and only then deletes it.** A record with no note is not enough to go by, since its own era may get its first receipt a moment later. Both eras would then answer. A Take fails in that case, and a Delete would not.

**An order carries the terms that its plan showed:** the records to take, those that are lost, the silent witnesses, and the latest era whose entries it gives up. The model lists a loss at the moment of the Take, and an operator confirms earlier.
So a plan that promised no loss fails if the log no longer fits. Binding the records' exact end was rejected: an era that is still serving moves it every second, and could then never be fenced. Such a plan says that all its later writes are lost too.

**`recover` asks for no `--dead` voters if it takes the whole set.** It asks for a silent witness to be named, and is refused if no witness answers. `restore` is refused while a witness is down, since it would stop serving groups and then be unable to start them.

**The horizon of IDs does not simply rise to its ceiling.** Ceilings never fall, so after a day's error of the clocks a recover would refuse every write for a day. It takes all births up to the founder's clock or the ceiling, whichever is less, and the 220 s below the ceiling.
An ID from between those, if the ceiling was that far ahead, was not refused, so the ceiling [is now a set](bugs/a-recover-leaves-out-a-fast-leaders-ids.md).

## What went wrong
**A fenced era condemned the disks of absent slots.** Three copies had fenced five originals. When the partition healed, the two originals of the absent slots were told that their era was over, claimed their slots, and were seated again by the fenced leader.
They then deleted their older subdirectories, with the seals that the new era had kept, and were refused for good. The first scenario of this kind found it, on one seed of three.

An earlier rule had foreseen half of that: a founder kept its older seal until its era had committed an entry. One rule now replaces it. **A voter deletes its older subdirectories only once a record has acknowledged one of its notes,** since every later era then knows of its seat.
Making handoffs wait for receipts would also do, but a witness's outage would then keep a restarted voter out. The cost is that a voter which reaches no witness keeps a second log.

So a directory can hold the logs of two eras for long, and it ranks them by term. A learner whose log is of another era therefore starts one term above that log. Teaching `storage` about eras was the alternative.

**An exception that was not needed.** The survey first ignored refusals by earlier eras. But a refusal waits for a receipt, so every later era has its entry, and the exception was removed.

## Cost
A roll call waits until the witnesses have given no receipt for 1.5 s, [unless the old era is shown to have ended](a-quick-restart.md). In one run, `muster up` of two groups and two witnesses saved its first write 2.0 s after it was started again.

## What remains
- A group that has logs and no records latches. `recover` then creates records, and calls that lossy. Enrolment must do better.
- Seals, absent slots and `form` are checked by the simulator only, and by no model.
