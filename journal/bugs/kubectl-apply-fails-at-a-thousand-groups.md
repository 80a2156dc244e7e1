# `kubectl apply` could not take a thousand groups

**Found by** a review of the manifests.

**How it showed.** The ConfigMap had 327 KB, and kubectl copies it into an annotation of at most 256 KiB.

**Cause.** It held `fleet.toml` and `routes.pub` together, in base64.

**Fix.** They are text, and have a ConfigMap each if they need that. [The lab's entry](../kubernetes-lab.md) has the options.

**Test.** `TestTheFilesOfAThousandGroupsFitAPlainApply`.
