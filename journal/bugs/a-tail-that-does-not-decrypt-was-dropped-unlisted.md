# A tail that did not decrypt failed roll calls for ever, and `recover` dropped it unlisted

**Found by** reading the founder's code.

**How it showed.** In the simulator, a write was only in the records' tails, with one bit flipped. Roll calls failed one after another, with no latch. `recover` promised to lose nothing, and went on without the write.
Roll calls failed even if the second record's copy was sound.

**Cause.** Only a founder decrypts, and it told nobody of a failure. It also read the tails one after the other, and stopped at the first error.

**Fix.** The founder takes each entry from whichever tail has a sound copy. If none has, it gives up, and names that entry in its answers to surveys. Every coordinator then latches, and every plan lists the loss.
Only an order from such a plan goes on, and it rises above the records' ceilings, as after any other loss.

Decrypting in the survey would save a roll call, but a coordinator on an empty disk has no key. Sending it the key would give that to any process with a certificate.

**Cost.** The report is not stored, so after a restart one roll call fails before the latch returns. With `roll_call = "manual"`, the first `recover` fails, and the second lists the loss. A thief can report such an entry falsely, and so latch a group that needs its tails.

**Tests.** `TestATailThatDoesNotDecryptLatchesAndRecoverListsIt`, `TestARecoverThatPromisedNoLossFailsOnATailThatDoesNotDecrypt` and `TestAnEntryThatOneTailHasGarbledIsTakenFromTheOther` each fail without the fix.
