# A disk that only a fenced era had sealed was refused

**Found by** a scenario of the simulator, while founding with three slots was being built.

**How it showed.** Three copies founded an era while the five originals ran on, cut off. The originals then seated an empty disk in slot 4, or gave its voter two new seals. When the sides met, that slot's only disk was called superseded. That breaks promise 4.

**Cause.** An absent slot keeps the seal that the founder's log names. A disk without that seal was taken to be older, though it can be newer.

**Options.** A voter could keep every seal that no receipt covers, and not call its disk seated until it has one. That is two rules and a list with no bound, and a copy that was made during a witness's outage would count as empty.
A handoff could wait for a receipt, but a witness's outage would then keep a restarted voter out.

**Fix.** An absent seat remembers the last revision at which it had a process, and a claim names the revision in the claimant's own log. If that is later, and of an era before the leader's, the disk is rebuilt like an empty one, and its files are set aside.
This holds only while the slot is absent, and never for a disk that has stored a refusal. The claimant gains nothing by lying, since it could as well say that its disk is empty.

**Cost.** Sixteen bytes in a seat. No model changed, since the models seat any claimant, and seals only decide who wins.

**Tests.** `TestADiskThatOnlyAFencedEraHasSealedRejoinsUnaided`, `TestAReplacementThatHadNoReceiptIsRebuiltIfCopiesTakeOver` and `TestASupersededDiskIsRefusedThoughItsSlotIsAbsent`.
