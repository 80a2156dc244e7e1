# Repeats across a restore

- The open bug's test of a program's own repeat was split. Its half on `restore` is now `test.TestAProgramsOwnRepeatGetsTheFirstReplyAfterARestore`, which requires the first replies, after a move too. Its half on `recover` is unchanged, under a new name.
- The open bug's test of a move after a `recover` below level 4 is now a case of `test.TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost`, with the same steps. It requires `ErrUnknown`.

A second reader checked both. They keep their steps, and now require the right answer where they showed the wrong one. The first excuses a repeat that comes after the window of two minutes, as the promise does.
