# The rule about serials dropped new notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** A function with a subscription and an expiry's callback followed the manual, and dropped 5 to 9 of 52 notices as repeats.

**Cause.** The manual compared all of a resource's notices. But one event makes a notice for each subscription and for the expiry, and order holds only within each of those.

**Fix.** The manual states the rule for each subscription, and for expiries apart. No numbering could make the old rule true: it needs one order across callbacks, so a dead one would hold up the rest.

**Cost.** The code is unchanged. A function that followed the old rule must change, and the finder's script, which follows it, still drops notices.

**Test.** `udsf.TestSerialsRiseForEachResourceAndSubscriptionOrCallback`, which holds the gateway to the new rule.
