package session

import (
	"fmt"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

func TestAHashSlotsSizeCountsItsTags(t *testing.T) {
	s := New()
	empty := s.Memory()
	for i := range 5000 {
		var tags Labels
		for j := range 16 {
			tags = tags.Append(Label{Kind: Tag, Name: fmt.Append(nil, j), Value: fmt.Append(nil, i)})
		}
		do(s, Op{Kind: Create, Key: fmt.Append(nil, "{one}", i), Labels: tags})
	}
	if counted, held := s.Holding(0).Bytes[keyspace.HashSlot([]byte("one"))], s.Memory()-empty; counted < held*3/4 {
		t.Errorf("it counts %d of %d bytes", counted, held)
	}
}
