package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

func TestASalvageKeepsTheArrivalsOfALargeResize(t *testing.T) {
	part, sent := stream(keyspace.Even(1), 0, nil)
	for hashSlot := range 4096 {
		a := keyspace.Arrival{HashSlots: []keyspace.Range{{First: hashSlot, Last: hashSlot}}, Before: make(keyspace.Lineage, 40)}
		a.Before[39].Last = uint64(hashSlot)
		part.Descent.Arrivals = append(part.Descent.Arrivals, a)
	}
	w, err := Create(t.TempDir(), "fleet", nil)
	must(t, err)
	w.MakeSalvage()
	must(t, w.Add(part, 0, bytes.NewReader(sent), ignoreStored))
	b, err := w.Finish()
	must(t, err)
	if !reflect.DeepEqual(b.Parts[0].Descent, part.Descent) {
		t.Errorf("%d arrivals are read back", len(b.Parts[0].Descent.Arrivals))
	}
}

func TestAManifestWithMorePartsThanAFleetHasIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, manifestFile), []byte(`{"format":3,"parts":[`+strings.Repeat("{},", keyspace.HashSlots)+"{}]}"), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, sumsFile), nil, 0o600))
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "too long") {
		t.Errorf("it gives %v", err)
	}
}
