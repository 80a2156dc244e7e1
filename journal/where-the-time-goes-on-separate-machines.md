# Where the time goes on separate machines
<!-- topic: speed -->

## The question
Does a leader now [leave a slow machine](slow-machines.md), so that 850,000 commands a second on nine million sessions fail no call on at most 21 servers? And where does the time go?

One machine cannot say. Ours has no idle cores for a leader to move to, and all its voters share one host's stolen time. One group on 14 machines comes first, to try the rule alone.
