# Two bad images follow each other

The Kubernetes lab's scene of failed upgrades tried a missing image, upgraded to a good one, and then tried an image whose voters fail.
It now tries the failing voters first, and the missing image straight after.

**A second reader** found it a little easier in two ways, and has not changed it. No healthy `status` is awaited after the missing image.
And the first voter is already marked by the earlier failure, so only the command's own word shows that the missing image did not reach it.

A further reader agrees. The scene also has one good upgrade where it had two.
