# On a slow network a snapshot never ends

**Found by** the outside review of `6876a3c`.

**How it showed.** A group of 6 MB did not restart at 14 Mbit/s, though 210 MB had been sent.

**Cause.** The whole window was sent again after every 450 ms without a receipt, over a link that had lost nothing. New chunks queued behind the duplicates until the transfer was given up.

**Fix.** The sender sends a small numbered probe instead. A link keeps its order, so the chunks were lost only if the receipt for a later probe lacks them. Any receipt counts as hearing from the receiver, and the timeout for silence doubles.
A leader that needed the receiver for its quorum had the same trouble: its heartbeats waited behind the chunks, so it stepped down and ended the transfer. It now counts that voter as present while the transfer lasts, but not for reads.

**Cost.** Chunks and receipts gain the field `Probe`, which older builds ignore. To such a receiver a repeated receipt is taken for a loss, so it may still be sent duplicates. A lost chunk takes one more round trip. A leader that is cut off during a transfer may take ten seconds longer to step down.

**Tests.** `sim.TestASnapshotCrossesASlowNetworkOnce`, `sim.TestASnapshotReachesTheThirdVoterOverASlowLink`, `sim.TestLostChunksAreSentAgain`.

**A second reader** restarted four real groups of 22,500 sessions of 1,000 bytes while 10% of packets were lost. They were back in 12 to 19 s, after 112 to 115 MB each. An empty voter then joined in 7 to 14 s, after 29 MB at most.
