# The expiry that an unanswered write set
In seed 7025193 of `sim.TestRandom`, a write that its client had given up took effect, with a short TTL. The check of early expiry knew only the answered writes, and failed. It now also counts an unanswered write's TTL, unless an answered write made that very version and set its expiry.

That was wider than it had to be, and is now stricter in two ways. An unanswered write can have set the expiry only after the last answered write that set one, so its TTL counts from the later of their two starts.
And a session that no answered write gave a TTL is now checked too; it used to be allowed to expire at any time. Seeds 1 to 500 of `TestRandom`, 1 to 300 of `TestRandomMoves` and 1 to 200 of `TestRandomWithTightLimits` pass.
