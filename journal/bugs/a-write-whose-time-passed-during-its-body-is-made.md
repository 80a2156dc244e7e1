# A Nudsf write whose time passed during its body was made

**Found by** an independent tester of the connectors (a model).

**How it showed.** A PUT with a slow body got 204, 2.5 s after its `3gpp-Sbi-Max-Rsp-Time`, and overwrote a newer write.

**Cause.** With no timestamp, that time was counted from the end of the body.

**Fix.** It counts from the headers.

**Test.** `udsf.TestAWriteWhoseTimePassesDuringItsBodyIsNotMade`.
