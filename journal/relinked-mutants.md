# A mutant is linked without compiling its importers again
<!-- topic: finding what is wrong -->

The 783 mutants had been left out of the last two releases' checks, for their cost. Nearly all of it was the compiler's. For one mutant of `voter`, on a crowded machine:

| step | processor-seconds |
|---|--:|
| compile `voter` | 7.5 |
| compile six packages that import it, and the simulator with its tests | 17.8 |
| link | 1.1 |

Go compiles an importer again whenever its import's archive changes. But the importer sees only the export data, and with inlining off that has no ordinary function's body.
So `tools/mutants` now compiles only the changed packages, and links them with the archives of the unchanged program, which saves that table's second row.

This is safe because the linker compares a fingerprint of the export data. If it refuses, as when a parameter no longer escapes, the mutant is built in full. So is one in the package under test.
Export data has line numbers, so a replacement joins or adds lines until the rest of its file stays in place.

| not chosen | why |
|---|---|
| `//line` directives | We expected them to appear in the export data too, and did not try |
| overwriting the fingerprint | A stale escape analysis could corrupt memory, and pass for a catch |
| all mutants in one program, behind switches | They are free replacements of text, and many overlap |
