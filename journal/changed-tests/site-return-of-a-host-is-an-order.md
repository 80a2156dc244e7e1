# `site return` of a host is an operator's order

**What changed.** The outside check requires that a process which has said `refused` is never ready without an operator. It took `site return ZONE` for an order to the hosts of that zone, and `site return HOST` for none.
No scenario had returned a single host, and the first that did, `dead-host-ext4`, broke the rule twice during that command. The judge now also accepts the process's own host.

**Why it is as strict.** The order must still name that process's host, and overlap the time between the refusal and the readiness. The same record then had no breach, and all 16 forgeries of it were caught.

**A second reader (a model) agrees.** The return of another host still excuses nothing.
