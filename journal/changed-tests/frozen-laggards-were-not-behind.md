# Frozen laggards were not behind

The outside check's `disks` froze two followers, saved writes at the other three voters, killed those, and started one on an older copy. It then forbade service, "since only dead voters had the latest writes".
With seed 9502 the three served, and promises 1, 5, 10 and 12 were reported broken, though nothing was lost.

## What happened

**The first guess, that the witnesses' tails had supplied the entries, was wrong.** The record shows some 50 writes acknowledged after the freeze, many of them sent after earlier ones had been answered.
A note's base is the last entry applied, so the base had passed what the disks held at the freeze. Those disks could not have fitted. Yet each such push is in the final lists, and the two other killed voters were still dead.

**A frozen process's kernel goes on taking data.** The leader's appends waited in the two followers' sockets, and they stored them as they woke. We tried that at `791258ae`, with seed 9602, and searched the disks for the last saved value:

| the two followers were | tries | unread bytes from the dead leader, at one of them | on their disks while frozen | a second after waking, with the other three dead and every witness frozen |
|---|--:|---|---|---|
| frozen | 4 | 9,700 to 33,400 | never | **twice** |
| frozen, and cut off by resets | 4 | 0 to 3,200 | never | never. The group then latched as rolled back, by 28 to 187 entries |

So the scenario's premise was false, and the product right. The sockets of the run with 9502 were not recorded, but they are the only source left.
The four frozen tries did not serve either, and asked for a further slot. By reading, a record of progress had shown the copy to have gone back. That would be why the old scenario nearly always passed.
With the copy taken just before the last two writes (seed 9612), **the restart was reproduced in 7 tries of 19.** Each time a laggard had the last value while the witnesses were frozen, and the three then served it.

## The replacement

- In `disks` the two are now frozen and cut off. The ban is as long as before or longer, with the same promises, and **the group must now also latch.** One more write before the kill takes the earlier ones out of the tails.
- The new scenario `laggards` has all four forms: cut off or only frozen, and an old disk or an empty one. Three have that ban and that demand.
- In the fourth, frozen beside an old disk, both are waived only if the last saved value is found on a laggard's disk while every witness is frozen. The judge still allows no lost write.

A build in which any log of the right era fits a record fails `laggards` with seed 9605: it loses writes, and does not latch.

**Second reader: stricter.** The old ban was false in one form only, and is waived there only on evidence that the check gathers itself: the last write on a laggard's disk, at a time when no witness could have sent it.
The other forms keep the ban and its four promises, and now also demand a latch. The writes before the kill were only waited for, and are now required.
`disks` no longer has the frozen forms, so a whole check must include `laggards`. It does by default.

## The replacement was wrong too

With seed 9606, the fourth form reported promises 1, 5, 10, 12 and 23 broken. Neither laggard had the last value, and the three served. No write was lost, and every answer fitted the order.
But the last write is just what a tail may hold, by promise 23. We had searched for the wrong one. That run's disks were not kept.

It now saves two values in turn, and the waiver needs the first, which the second's note has taken out of the tail. After a waiver it reads the key, and any result must be the second. The other three forms are as before.
In 36 further tries a laggard always had the first value, and in five it lacked the second. None of those five served, so that run's use of a tail is inferred.

**Second reader: as strict as the promises allow.** The first reading missed this too. The second value is sent after the first was answered, so its note's base has passed the first, and no log without that one can fit.
The waiver is wider by just what a tail may hold, and now has a demand of its own: the read.
