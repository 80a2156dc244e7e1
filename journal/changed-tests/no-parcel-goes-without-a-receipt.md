# No parcel goes without a receipt

`TestARecoverGoesByTheLaterRecord` withholds the source's receipts, so that its two records differ and still list each other. It waited for the install before it destroyed the source.
A parcel [now needs a new receipt](../bugs/a-lost-sources-late-parcel-made-a-second-owner.md), so that install cannot happen.

The test now destroys the source as soon as one record alone has the freeze. Its assertions are the same: only the target serves the session, which is kept. It still catches its mutant.

A second reader (a model) ran the mutant, and found the test as strict.
