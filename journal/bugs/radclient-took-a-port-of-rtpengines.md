# radclient took a port of rtpengine's

This was a fault of the tests, and not of Muster.

**Found by** a developer (a model), in one run of `test/programs` on a busy machine.

**How it showed.** `TestRTPEngineRelaysEveryCallAfterACrash` lacked one call of 928. The restarted rtpengine had read that call from the proxy, and logged "failed to open ports".

**Cause,** as far as it is known. rtpengine's ports, 10000 to 60000, overlap those that the kernel hands out. The test of FreeRADIUS runs beside it, and starts `radclient` for each batch, which binds such a port on every address.
While rtpengine is down, that can be a call's port. By hand, a bind to another address at `radclient`'s port failed with "Address already in use". Who held the port in the failed run was not recorded.

**Fix.** The requests name their source address, which is the one that they had. `radclient` then binds only that, and the bind by hand succeeds. No assertion has changed.

**Not chosen.** Ports below 32768 for rtpengine. They would hold under half as many calls, and a slow run could use them up.
