# A backup that can leave a pod
<!-- topic: moves and backups -->

## The problem

An outside trial found that on Kubernetes a backup could not be got out: it needed a folder, the operator's volume has 1 GiB, and `kubectl cp` needs a `tar` that the image lacks.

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
