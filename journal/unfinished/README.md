# Unfinished fixes

These patches are against `85a9e87a`. None has passed all of `.ci/run`, or an independent test. Apply the first one first, with `git apply -3`, and delete each as it lands.

| patch | fixes | still needs |
|---|---|---|
| `0-level-backups-keys` | feature level 6, a late restore, two backups in one folder, the password file, empty flags, rotations | documents, changelog, journal; `--stolen` in the steps after a theft |
| `client` | ten bugs of the Go client; disks, logs and ports that stop a host; alerts | the tests of fleets, and a boot of the unit |
| `store` | torn, shed and redirected transactions | the tests of fleets and stock clients |
| `gateway` | patches, conditions by date, notices | tests, documents, journal |
| `eras` | rival eras, late parcels | finishing: it is a draft |

`gateway-bugs` has scripts for eight open bugs of Nudsf, which an independent tester of the connectors (a model) found. Take `.txt` off the Go files' names, and run a script as root with `MUSTER` set to the binary. It exits 1 if its bug shows.
