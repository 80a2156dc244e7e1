# Writes that wait on their way to the proxy or a voter

- At `881d730`, the test of repeats that wait outside the proxy began to read the reply to its last write. The harness requires that the proxy holds no memory at the end, and an unread reply still counted. No fault, time or check was changed, and it gained one: that reply must be `OK`.
- That test showed an open bug, and is now `TestARepeatThatWaitsOutsideTheProxyIsAsOldAsThatWait`. It allows one second of uncounted waiting, where the symptom was 220 s, and has three more cases. Its cut link now has the address of another machine, since only such a link can be cut.
- In `TestAWriteWithAnIDIsAsOldAsTheSilenceBeforeIt`, two cases that had to be served must now be refused: a write just after the `PING` that ends a long silence, and one whose first bytes came behind a read and whose last came a lifetime after the silence began.
  Either may have outlived its ID. A new case requires that a write one second after the `PING` is served.

A second reader checked these three. The first two are as strict or stricter. The third demands a refusal where it demanded service, which is the fix's recorded cost, and its other cases are unchanged.
