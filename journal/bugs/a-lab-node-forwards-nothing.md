# A node of the lab forwards nothing

**Found by** CI, in one of four runs of `TestFaultsOnThePodNetwork`.

**How it showed.** After the power cut, one node's pods ran and answered their kubelet, but reached nobody else for four minutes.

**Cause.** The bridge plugin turns `ip_forward` on for each new pod, and after a boot several pods start at once. The kernel stores the value, and only then tries the lock under which it passes it to the interfaces.
If that fails it puts the old value back and tries again. A second writer in between makes both see "no change", so the setting reads 1 while every interface has 0.
Four such writers in a new namespace left that state in 10 of 1,022 tries. The failed node was gone by then, so that it was in this state is inferred.

**Fix.** A node turns forwarding on once, before it starts any pod.

**Wrong guess.** That the kernel's table of neighbours, which all namespaces share, had overflowed. Its limit was far above our use.

**Test.** `TestFaultsOnThePodNetwork`, unchanged.
