package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
)

// livez succeeds while the process runs. With the query "explain", a voter that is kept from serving gives its reason
// with status 300. A kubelet takes that for a success, and shows its body as an event, which it does for no failure.
func (s *server) livez(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("explain") {
		status, err := ask(r.Context(), s, stallTimeout, func(answer func(voter.Status, error)) { answer(s.voter.Status(), nil) })
		if reason := publicReason(status); err == nil && reason != "" {
			w.Header().Set("Cache-Control", "no-store")
			w.WriteHeader(http.StatusMultipleChoices)
			fmt.Fprint(w, reason)
			return
		}
	}
	fmt.Fprintln(w, "alive")
}

var publicDoubts = map[evidence.DoubtKind]string{
	evidence.SlotDown:        "a slot of its group has no process",
	evidence.WrongStorage:    "some of its group's disks are empty, damaged or not their own",
	evidence.UnseenQuorum:    "three earlier voters of its group may still be running",
	evidence.Forked:          "its group's disks hold two histories",
	evidence.VoterElsewhere:  "a voter of its group is silent, and another process in its slot has no data",
	evidence.RolledBack:      "its group's disks have been rolled back",
	evidence.Manual:          `roll_call is "manual"`,
	evidence.RecordLost:      "a witness lacks its group's record",
	evidence.WitnessSilent:   "a witness of its group is silent",
	evidence.FirstZoneSilent: "a witness of its group hears too little of the first zone",
}

// publicReason says why a voter is refused or its group cannot restart, or else is empty.
// Anyone may ask, so unlike the status's own reason it names no file or address.
func publicReason(status voter.Status) string {
	var reasons []string
	if status.Grounds != "" {
		reasons = append(reasons, status.Grounds.Reason())
	}
	for _, doubt := range status.Doubts {
		if text := publicDoubts[doubt]; text != "" && !slices.Contains(reasons, text) {
			reasons = append(reasons, text)
		}
	}
	stuck := status.State == voter.Refused || status.State == voter.RecoveryRequired
	if status.State == voter.Unformed || len(reasons) == 0 && !stuck {
		return ""
	}
	return fmt.Sprintf("%s: %s", status.State, strings.Join(append(reasons, "see `muster status`"), "; "))
}
