package udsf

import (
	"net/url"
	"testing"
)

func TestTheProfileHasThePathOfTheAPIRoot(t *testing.T) {
	for path, want := range map[string]any{"/udsf-a": "/udsf-a", "": nil} {
		services := new(Gateway).profile(&url.URL{Scheme: "https", Host: "udsf.example", Path: path})["nfServiceList"].(object)
		for _, name := range []string{"nudsf-dr", "nudsf-timer"} {
			if got := services[name].(object)["apiPrefix"]; got != want {
				t.Errorf("the apiPrefix of %s is %v, not %v", name, got, want)
			}
		}
	}
}
