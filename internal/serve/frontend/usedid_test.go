package frontend

import (
	"strings"
	"testing"
)

func TestAnUnsubscribeUnderAUsedIDIsRefused(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.ask(b, "EXPIRED.SUBSCRIBE", "a", "billing", "ID", "1")
	if got := w.ask(b, "ONCE", "1", "EXPIRED.UNSUBSCRIBE", "a", "billing"); !strings.HasPrefix(got, "-ERR") {
		t.Errorf("got %s, which says that there is no such consumer", got)
	}
}
