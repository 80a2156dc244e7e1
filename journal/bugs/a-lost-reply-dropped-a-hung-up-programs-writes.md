# A lost reply dropped a hung-up program's later writes

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program sent `[LPOP q, SET x 1]` and hung up. A network fault of 0.6 s lost the pop's reply. The pop was applied, and the `SET` never was.

**Cause.** With no true reply to give, the proxy closes the connection and starts nothing more from it, because its library may resend the pipeline. It did so even when the program had gone.

**Fix.** If the write is known to be applied and the program has hung up, only the replies end. The later writes go on, as after any hang-up, and a resend is refused by the same rule.
An unknown outcome still stops them, since they might be applied without that write.

Another tester (a model) showed the same loss with `[OWNER.FENCE - old HEIR heir, SET x 1]`, a lost reply and a move. [The fix of that count](a-fence-counted-too-few-in-a-resize.md) had made it an unknown outcome, though the fence is complete. The client now exports that error as `ErrCountLost`, and the proxy treats it as a lost reply.

**Cost.** A program that has closed only its sending side looks the same. Its replies end at the lost one, and its later writes are now applied.

**Tests.** `proxy.TestALostReplyStopsLaterWritesOnlyIfTheirProgramIsThere` and `proxy.TestAFencesLostCountStopsLaterWritesOnlyIfTheirProgramIsThere`.
