package keyspace

import (
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"

	"example.com/muster/internal/store/bounded"
)

func TestTheLongestArrivalFitsItsShareOfADescent(t *testing.T) {
	const most = math.MaxUint64
	span := Span{HashSlots, most, [8]byte{255, 255, 255, 255, 255, 255, 255, 255}, most, most, most, true}
	arrival := Arrival{HashSlots: []Range{{HashSlots - 1, HashSlots - 1, HashSlots - 1, math.MaxUint32}}}
	for range MaxSpans {
		arrival.Before = append(arrival.Before, span)
	}
	text, _ := json.Marshal(Arrivals{arrival})
	if share := MaxDescentBytes / (HashSlots + 1); len(text) > share {
		t.Errorf("it takes %d bytes of %d", len(text), share)
	}
	var read Arrivals
	if err := json.Unmarshal(text, &read); err != nil || !reflect.DeepEqual(read, Arrivals{arrival}) {
		t.Errorf("it is not read back: %v", err)
	}
}

func TestArrivalsThatNoStoreCanHaveAreRefused(t *testing.T) {
	list := func(entry string, n int) string { return "[" + strings.Repeat(entry+",", n-1) + entry + "]" }
	for name, text := range map[string]string{
		"arrivals": list("{}", HashSlots+1),
		"spans":    `[{"hash_slots":[],"before":` + list("{}", MaxSpans+1) + `}]`,
		"ranges":   list(`{"before":[],"hash_slots":`+list("{}", HashSlots/2+1)+`}`, 2),
	} {
		if err := json.Unmarshal([]byte(text), new(Arrivals)); !errors.Is(err, bounded.ErrTooLong) {
			t.Errorf("too many %s give %v", name, err)
		}
	}
}
