# Unreadable disks, and DNS

No second reader has checked these yet.

- `TestMarksAreWrittenInTurnAndDisturbNothingElse` also requires an error from the read that meets a directory in a file's place.
- The drill's scene without DNS lasts at least seven seconds, and fails if any group saves nothing for ten. It required no write before.
- The simulator has two more faults, so each seed takes another path.
- Tests in `routes`, `peer`, `loop`, `server`, `fleet`, `storage` and `cmd/muster` follow new signatures, with the same assertions.
