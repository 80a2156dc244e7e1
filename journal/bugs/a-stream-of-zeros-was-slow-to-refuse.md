# A backup's stream that went on in zeros was slow to refuse

**Found by** a tester of the guards (a model).

**How it showed.** 20 MB of zeros took 3.7 s to refuse.

**Cause.** Five zeros were a frame that began a file with no name, and each frame costs a read.

**Fix.** A frame with no name is damage. No release has written one.

**Cost.** None. A stream that is forged from tiny frames is still read at that rate.

**Test.** `TestAStreamThatGoesOnInZerosIsRefusedAtTheFirst`.
