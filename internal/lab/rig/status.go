package rig

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/muster/internal/config/fleet"
)

// A State is what a process says of itself.
type State string

// The states of /v1/status.
const (
	Unformed         State = "unformed"
	Waiting          State = "waiting"
	Joining          State = "joining"
	Serving          State = "serving"
	NoQuorum         State = "no-quorum"
	Refused          State = "refused"
	RecoveryRequired State = "recovery-required"
)

// Status is the part of /v1/status that outside programs may rely on.
type Status struct {
	Group, Slot     int
	Era, Generation uint64
	Term, Applied   uint64
	Role, Reason    string
	State           State
	// Grounds say why a leader has turned the process away, if one has.
	Grounds string
	// Evidence is why no roll call goes ahead.
	Evidence []string
}

func (s Status) String() string { return fmt.Sprintf("%s (%s)", s.State, s.Reason) }

// Status asks the process about itself.
func (p *Process) Status() (Status, error) { return p.fleet.StatusAt(p.Addr()) }

// Ready returns nil if /readyz says 200.
func (p *Process) Ready() error {
	_, err := p.fleet.Get(p.Addr(), "/readyz")
	return err
}

// StatusAt asks whoever has a client address about itself.
func (f *Fleet) StatusAt(addr string) (Status, error) {
	var status Status
	body, err := f.Get(addr, "/v1/status")
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// Get fetches a page from whoever has a client address. Any status but 200 is an error.
func (f *Fleet) Get(addr, path string) ([]byte, error) {
	return f.request(http.MethodGet, addr, path, nil)
}

// Post is Get for a call that has a body.
func (f *Fleet) Post(addr, path string, body []byte) ([]byte, error) {
	return f.request(http.MethodPost, addr, path, body)
}

func (f *Fleet) request(method, addr, path string, sent []byte) ([]byte, error) {
	host, scheme := fleet.HostOf(addr), "http://"
	if f.Config.NeedsTLS(host) {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, scheme+fleet.HTTPAddr(addr)+path, bytes.NewReader(sent))
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth("default", f.web.password)
	response, err := f.web.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", path, response.Status, body)
	}
	return body, err
}

// web holds what it takes to read a voter's HTTP port.
type web struct {
	client   http.Client
	password string
}

func newWeb(config *fleet.Config) (*web, error) {
	trust, err := config.DialTLS()
	if err != nil {
		return nil, err
	}
	password, err := config.Password()
	transport := &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}
	return &web{http.Client{Transport: transport, Timeout: 5 * time.Second}, password}, err
}
