# In an overload, the proxy gave up a write after a quarter of its timeout

**Found by** reading. It was never released.

**How it showed.** A write to an overloaded group got `ERR not applied` after 7.5 s of its 30. The later writes of its pipeline still had time, and could be applied without it, even to the same key.
The error was true, but some programs never read their replies.

**Cause.** The Go client [holds a call back](../storms.md) for only a quarter of its time, and then returns `ErrOverloaded`. The proxy repeated reads after that error, and not writes.

**Fix.** It makes the write anew, in its place in the order, until `--timeout`. That is safe, since the error means that no attempt was applied.

**Test.** `TestAWriteThatIsHeldBackHasItsWholeTimeout`.
