# Pipelined handovers took a full store past its bound

**Found by** an independent tester (a model).

**How it showed.** Handovers to a long name, in pipelines of 1,000, took a full group about 1% past its bound of 36 MiB.

**Cause.** Each was judged by the store as applied, without those in flight before it.

**Fix.** The owners and labels of writes in flight count too. The same run now ends at 36.00 MiB.

**Cost.** Near the bound, a handover can get `OOM` for writes in flight that turn out to add nothing. The writes of one transaction, and one step of `OWNER.FENCE`, are still judged together.

**Test.** `TestPipelinedWritesKeepAFullStoreWithinItsOverdraft`.
