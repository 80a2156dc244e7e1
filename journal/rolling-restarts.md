# Restarts and upgrades, without `ssh`
<!-- topic: hosts and their files -->

A new binary or setting takes effect only when a voter restarts. Hosts must restart one at a time, each only while its groups are whole, and the first must be watched.

`muster restart` and `muster upgrade` send a signed request to one voter of a host. It signals its `muster up`, which stops the voters and executes whatever binary is installed.

| option | why not |
|---|---|
| a loop over `ssh`, as before | the operator needs root on every host, and nothing watches the first one |
| a counter in the bundle, which `up` follows | a host that was away would restart at a moment that nobody had checked |
| each voter exits, and `up` starts it again | `up` itself would never be upgraded |

There is no record here either. A voter reports whether another file has taken its binary's place, so `upgrade` skips the hosts that are done. `restart` takes the hosts that have run longest first, so a wrong clock can only change the order.
The old binary does not try the new one before it stops. If that is broken, one host is down until a good one is installed, which is the fault that every group is placed to survive.

**Two operators.** The folder's lock does not reach a second folder, and in a trial two commands both ran to the end, taking two hosts down at a time. A lock in the fleet would need a lease, and so a clock.
Instead a command remembers when each voter started, and stops if one in the groups at hand has started without it. That also notices a voter that crashes on the new build after the first host's watch.
Two commands that began in the same instant could still each restart one host, so they now also [take turns](bugs/two-operators-in-one-instant.md) for the check and the order.
