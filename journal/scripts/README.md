# Scripts that showed bugs which are now fixed

Independent testers (models) wrote these against `a2d44064` or later. Each bug has [a file](../bugs) and a test in Go. CI runs none of these scripts.
Run one as root, from the root of a checkout: `MUSTER=bin/muster python3 -B journal/scripts/FOLDER/SCRIPT`.
Like [those of open bugs](../../test/openbugs/doc.go), it exits 1 if its bug shows, 0 if not, and 2 if it cannot set up. `--control` leaves the trigger out.
