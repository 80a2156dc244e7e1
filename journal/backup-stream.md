# A backup that can leave a pod

## The problem

An outside trial found that on Kubernetes a backup could not be got out: it needed a folder, the operator's volume has 1 GiB, and `kubectl cp` needs a `tar` that the image lacks.
The manifests' spread over zones was only advice, and their upgrade deleted a fifth of all pods at once.

## Writing

`--to -` writes the folder's files as interleaved frames, with the checksums last. It holds a piece for each of the four groups that are being read, and uses no disk.
We would have liked tar, but a tar header needs a file's size first. That would mean keeping each group whole, and a group that is read again from another voter could not be taken back.
The stream has the same manifest, encryption and plan ID as a folder would.

## Reading

A restore must read everything before it empties the fleet, and then read it again to load it. A pipe can be read once. Only the last of these was built.

| option | what is wrong with it |
|---|---|
| Load while reading | A truncated stream leaves the fleet empty |
| Let the run that makes the plan be the first reading | The second stream can be truncated just as well |
| Have the operator send the stream twice in one pipe | The same, though it could be resumed; and nobody expects it |
| Stage the sessions in the voters, beside the old ones | Twice the memory in every voter, and new replicated state |
| **Keep the stream in a temporary file** | chosen. It needs as much scratch disk as the backup is large |

The file has no name, so nothing is left if the command is killed. It is in `/var/tmp`, since `/tmp` is often memory, and the manifests mount an `emptyDir` there, so the volume's size does not matter.
A full disk is an error that changes nothing. A stream that is redirected from a file is read in place. The index of aliases still takes memory, as it does for a folder.

## The manifests

No cluster has run any of this.

- **Zones.** `maxSkew: 1` with `DoNotSchedule` is the usual advice, but it allows five pods in a cluster's only zone, and with five zones it keeps a pod from leaving one that has failed.
  By Kubernetes' documentation, when there are fewer zones than `minDomains` the skew is counted from zero. So `maxSkew: 2` with `minDomains: 6` says just what we mean: no three in one zone.
- **The schedule** is a CronJob with an empty folder, since the [record of moves](record.md) is only a cache. The image has no shell with which to delete old backups, hence `--keep`.
- **Waves** are selectors on the labels that pods already have. A new label would be missing from the very pods that are to be replaced.
