# An heir could not find a leader whose name was taken

**Found by** the first random runs with heirs, in 6 of about 1,500 seeds.

**How it showed.** The group served, and an heir waited for good beside an empty slot. No write was lost.

**Cause.** The leader's name led to a refused copy. Any other claimant learns the leader's own address from its surveys, and an heir makes none.

**Fix.** An heir whose claims go unanswered asks for the voters' rosters. Letting it survey would also have let it latch, and call a roll.

**If every name leads to a copy,** no roster comes. That was one seed in 3,000 (902465). So the heir marks its request, and a claimant answers one with the processes that it knows. Those are only places to look, and no evidence.
Claimants could have answered every request, but members and refused copies ask too, and have no use for it.

**Cost.** One more message with each claim, after ten seconds with no ruling.

**Tests.** `TestAnHeirFindsALeaderWhoseNameLeadsToACopy`, `TestAnHeirFindsALeaderIfEveryNameLeadsToACopy` and `TestRandomWithHeirs`.
