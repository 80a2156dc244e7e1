# The last readers keep their connections

The outside check reads every key back at its end, within 60 s. Its readers closed a connection after each `MOVED`, and so paid for a TLS handshake on most keys.
On crowded cores `machines` thus read about 110 keys a second, and reported promise 34 for the last 645. Those were spread evenly over the hash slots. `pods` ended with the same alarm.

Those readers now keep a connection that has redirected them. The keys, the limit and the judge are unchanged, and the clients of the load still reconnect as they did.

**Second reading** (another model): as strict. Every key must still be read in the same time, and the judge sees the same replies. The final read no longer loads the voters with handshakes, which promise 34 is not about.
