# A newcomer's function in Python

A model played a carrier's developer who had never seen Muster. From the README and `docs/` alone, it installed the archive of 3f75813b and wrote a function for redis-py 7.4.0 and the proxy, with no routing, retries or IDs.
The fleet had one group, on one core of a shared machine, so nothing here crossed groups. The script is not kept.

## The function
Four threads took an address and a tunnel ID from pools, created sessions, looked them up by both aliases, counted usage with a fenced counter, and handed a third of them over. A fifth consumed expiries.
The leader got `kill -9` after five seconds. At the end the first owner was fenced, with an heir. The script worked at its first run.

| run | sessions | taken over | expiries | errors, wrong sums, shared values, missing events or late writes accepted |
|---|--:|--:|--:|--:|
| defaults | 377 | 252 | 187 | 0 |
| `client_password = "required"` | 440 | 296 | 220 | 0 |

## Its operator
`muster top` ranked the busy keys in their true shares. `muster consumers` showed 10 unread events, and then 33 unread and 22 missed, of 55.
`status`, the metrics and the consumer's next page also said 22, and the leader logged a warning. `status` was healthy again after the consumer had caught up. Failed logins were in the logs of the voter and the proxy.

## What confused

| what happened | what changed |
|---|---|
| `top --by client` showed a `default` that nobody ran. It is the sweeper, which does not log in where no password is needed: the second run named it | a known issue |
| The function's `CLIENT SETNAME` was not in `top` | the manual says that a proxy is one client |
| `who` was empty for a misspelt user and at the proxy. `FULLEST FEED` was not explained | the manual covers both |
| The guide is for Go, and sent other languages to the proxy only in its last line | it does so first |
| The proxy's page of commands did not lead to fenced counters, or to the timeout that keeps a library from resending | it links to both |
| "Give a pool's alias its token, beside any others" was a riddle. The cursor 0 is a string. The page that told of missed events was empty | the page gives the syntax, and says to acknowledge |
| Nothing said where the archive goes, or why all the output of `user add` works as a password file | both are said |
