# A frozen leader on a host with a name

`scale freeze` forbids any answer from the woken leader. It named that leader by its host's name, but the record has IP addresses. So on named hosts the ban matched no answer, and runs on such hosts before `09dc349d` did not test promise 3 in this way.
It now resolves the name first.

**Second reader: stricter,** by reading. Nothing else changes.
