# Zones, backups and upgrades in the manifests
<!-- topic: Kubernetes -->

An outside trial found that the Kubernetes manifests' spread over zones was only advice, and that their upgrade deleted a fifth of all pods at once. They had no schedule for backups either.

No cluster has run any of this.

- **Zones.** `maxSkew: 1` with `DoNotSchedule` is the usual advice, but it allows five pods in a cluster's only zone, and with five zones it keeps a pod from leaving one that has failed.
  By Kubernetes' documentation, when there are fewer zones than `minDomains` the skew is counted from zero. So `maxSkew: 2` with `minDomains: 6` says just what we mean: no three in one zone.
- **The schedule** is a CronJob with an empty folder, since the [record of moves](record.md) is only a cache. The image has no shell with which to delete old backups, hence `--keep`.
- **Waves** are selectors on the labels that pods already have. A new label would be missing from the very pods that are to be replaced.
