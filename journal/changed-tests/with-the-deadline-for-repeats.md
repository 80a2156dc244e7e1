# With the deadline for repeats

- The transcript `greeting` of package `frontend` has `DEADLINE` in the usage of `CLIENT`.
- The body of `sim.TestRecoverOutranksAndWritesOffAnEraThatItCannotSee` is now shared with a test whose group is formed by a clock that is ahead. Its checks are unchanged.
