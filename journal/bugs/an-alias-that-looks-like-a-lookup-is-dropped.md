# An alias that looked like a lookup was dropped

**Found by** an independent tester of the store under stress (a model).

**How it showed.** Two creates with one alias both succeeded, and a look-up found neither.

**Cause.** The name ended with `}lookup:` and 28 bytes, so the store took it for a lookup whose tag was gone.

**Fix.** A write refuses such an alias, unless it ends with its key's hash as a real lookup does. A program can so still write back the aliases that it has read.

**Test.** `frontend.TestAnAliasInTheFormOfALookupIsRefused`.
