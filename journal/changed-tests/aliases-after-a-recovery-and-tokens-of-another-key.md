# Aliases after a recovery, and tokens of another key

- The simulator's `isOutOfLine` excused a refused order, and is gone. In its place the simulated operator, like the real commands, orders no move out of a destroyed group that its last rebuild did not find in line. Any other such refusal now fails the run.
- Its recovers after a disaster close the group to aliases, so its rivals for an alias stop there. Their checks were suspended by then. A new check of aliases, which no disaster excuses, runs at every commit of a fleet.
- The audit's `call` no longer repeats a command for ever if its token is of another key. That reply was `ERR`, which ended the call too. The checks are the same.
- The open bug about a group's own key needed an operator to be closed, so its test now has real voters, and forges the same token as a writer.
- The open bug about a session that has come back keeps its test for feature level 3. At level 4 the same steps must now give a refusal.

A second reader checked these by reading. The simulator's excuse is gone, and `move` does refuse a group that is out of line. "May be lost" is true, since the sessions went with the target's disks before the plan was made.
The audit's `call` ends on the same tokens as before. The open bug about a token of another key had become an ordinary test too early, and has a narrower test again.

That reader then changed these:

- The rig's and the audit's operators give `--allow-wrong-aliases`, since their tests recover groups below feature level 4 on purpose. The recoveries and the checks are the same.
- In `frontend.TestAGoodTokenOfAKeyThatAGroupLacksGetsTRYAGAIN` the counters now begin at a number with a letter, as real ones nearly always do. One of its 1,000 tokens had digits alone, and such a token now gets `ERR`.

Another reader checked these two, and found them as strict. The rig gives the flag only when it is demanded, and in the tests of `recover` in `cmd/muster` only three fleets that are held at an old level demanded it.
The tests in `overlap_test.go` confirm plans for emptied and for rolled-back disks without it, so they would notice a wrong demand. The audit always gives it, and would not. Three fleets that had been upgraded from 6876a3c, with emptied or with that build's old disks, did not need it.
