# A check of a history that did not end
In seed 7102056 of `sim.TestRandomMoves`, the search for a linearization had not ended after five minutes, since it explored the same state again for every order of writes that led to it. It now remembers its dead ends,
and finds a valid order in 12 s. It accepts and rejects the same histories as before.
