package witness

import "testing"

func TestTheLastEraThatAFounderWentOnFromStaysGranted(t *testing.T) {
	r, stored := &kept{}, Founding{Era: 2}
	for era := uint64(1); era < 3*MaxGranted; era++ {
		q := &Request{Op: Take, Version: r.Version, Owner: Founding{Era: era}}
		if era == 3 { // the later founders have older logs, or none
			q.From = stored
		}
		if status := r.take(q, true); status != OK {
			t.Fatalf("take %d: %v", era, status)
		}
	}
	if len(r.Granted) != MaxGranted || !r.Fits(Position{Founding: stored}) || !r.Fits(Position{Founding: r.Owner}) {
		t.Errorf("it has granted %v", r.Granted)
	}
}
