package roster

import "testing"

func TestWhichBoundAddressesMeanTheSameToAnObserver(t *testing.T) {
	for _, c := range []struct {
		bound, observer string
		want            bool
	}{
		{"10.0.0.1:7001", "10.0.0.2:7001", true},
		{"10.0.0.1:7001", "0.0.0.0:7001", true},
		{"127.0.0.1:7001", "127.0.0.1:7004", true},
		{"127.0.1.1:7001", "10.0.0.2:7001", false},
		{"127.0.1.1:7001", "0.0.0.0:7001", false},
		{"0.0.0.0:7001", "0.0.0.0:7001", false},
		{"[::]:7001", "[::1]:7001", false},
		{"db0:7001", "10.0.0.2:7001", false},
	} {
		if got := (Process{Bound: c.bound}).BoundFor(Process{Bound: c.observer}); got != c.want {
			t.Errorf("%s, seen from %s: got %v", c.bound, c.observer, got)
		}
	}
}

func TestADirectAddressHasTheBoundIPAndTheClientPort(t *testing.T) {
	for bound, want := range map[string]string{
		"10.0.0.1:7001": "10.0.0.1:7000", "[fd00::1]:7001": "[fd00::1]:7000",
		"0.0.0.0:7001": "db0:7000", "": "db0:7000",
	} {
		if got := (Process{Addr: "db0:7000", Bound: bound}).DirectAddr(); got != want {
			t.Errorf("bound at %q: got %s, want %s", bound, got, want)
		}
	}
}
