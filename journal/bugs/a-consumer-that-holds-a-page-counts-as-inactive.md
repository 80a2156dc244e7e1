# A consumer that held a page counted as inactive

**Found by** an independent tester (a model).

**How it showed.** Through the proxy, a consumer of expiries read every second for 100 s, but could not act, and acknowledged nothing. It then missed 230 of 900 expiries. At a voter the same commands missed none.

**Cause.** The proxy lent the same page again and again, and the Go client sends a group nothing while its page is being handled. A Go consumer whose one handler serves many groups in turn could meet the same.

**Fix.** While a page waits or is handled, the Go client acknowledges cursor 0 in that group every two seconds. That acknowledges nothing, and keeps the consumer active.
A take-over waits for a consumer of selected events that does so, and the handler may itself be waiting for that take-over. So for those it stops once one call of the handler has lasted for 15 s.

**Not chosen.** A read or a `NOTIFY` would keep a consumer of expiries active too. But neither is logged for the others, and `NOTIFY` would ask for a turn that this process cannot take.

**Cost.** One small write every two seconds for each group whose page is slow. A handler that hangs now keeps its expiries for the ten minutes that any active consumer gets.

**Test.** `client.TestAConsumerStaysActiveWhileItHoldsAPage`.
