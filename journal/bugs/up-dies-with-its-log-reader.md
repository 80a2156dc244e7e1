# `muster up` died when the reader of its output had gone, and every voter with it

**Found by** the outside review of `6876a3c`.

**How it showed.** With `muster up | logger` and a logger that had ended, a resize made every host print a line, and so stopped the fleet.

**Cause.** Only `serve` ignored SIGPIPE.

**Fix.** `up`, `proxy` and `page` ignore it too.

**Cost.** None that we know of.

**Test.** `TestUpOutlivesTheReaderOfItsOutput`.

**A second reader** ran the first reproduction again, and it no longer showed.
