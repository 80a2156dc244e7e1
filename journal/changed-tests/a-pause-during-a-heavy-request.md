# A pause during a heavy request

`TestALeaderIsNotReplacedWhileItAnswersAHeavyRequest` paused the leader 24 ms after the request was submitted. If the round began at once, the request had been answered by then, and the warning to the followers had rightly lapsed.
So it failed for one seed in ten, at `07abe896` too, and an unrelated change moved that to seed 1.

It now pauses the leader at the moment when it answers, which is when a heavy request holds it up. The pause and the demand are the same. It passes 60 seeds, and its mutant is still caught. A second reader (a model) confirmed the change.
