# Dates may be calculated in the protocol

`TestTheProtocolLeavesEveryQuestionOfTimeToTheTimers` exempts the files whose use of a clock can break a promise. `voter/clocks.go` has joined them, since it took over the leader's date from `voter/logtime.go`.
An independent tester (a model) read the change, and found it reasonable.

A second reader (a model) found the lint **narrower** by that whole file. It is no fault test.
