# Unfinished fixes

These patches are against `85a9e87a`. None has passed all of `.ci/run`, or an independent test. Apply the first one first, with `git apply -3`, and delete each as it lands.

| patch | fixes | still needs |
|---|---|---|
| `0-level-backups-keys` | feature level 6, a late restore, two backups in one folder, the password file, empty flags, rotations | documents, changelog, journal; `--stolen` in the steps after a theft |
| `client` | ten bugs of the Go client; disks, logs and ports that stop a host; alerts | the tests of fleets, and a boot of the unit |
| `store` | torn, shed and redirected transactions | the tests of fleets and stock clients |

