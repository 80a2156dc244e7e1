# redis-benchmark and a leader that is elected again

`TestRedisTools` needs one run of `redis-benchmark` with no change of leader, and already ran it again if it met an unknown leader. It failed once when a leader lost its term and won the next, since that voter then closes each connection on which it has refused a command.
The benchmark is now also run again after a closed connection, but only if some voter's term has risen meanwhile. The run that counts must pass the same checks as before.

A second reader found that it excuses one more failure than before, and only beside an election, where the documents say that the connection is closed. A connection that is closed with no rise of a term still fails the test, and one whole run must still succeed.
