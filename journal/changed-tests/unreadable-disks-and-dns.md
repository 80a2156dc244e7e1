# Unreadable disks, and DNS

- `TestMarksAreWrittenInTurnAndDisturbNothingElse` also requires an error from the read that meets a directory in a file's place.
- The drill's scene without DNS lasts at least seven seconds, and fails if any group saves nothing for ten. It required no write before.
- The simulator has two more faults, so each seed takes another path.
- Tests in `routes`, `peer`, `loop`, `server`, `fleet`, `storage` and `cmd/muster` follow new signatures, with the same assertions.

**A second reader** found each as strict or stricter.
