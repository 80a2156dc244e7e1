package sbi

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"example.com/muster/internal/store/bounded"
)

// A Registration keeps a network function's profile at an NRF.
type Registration struct {
	NRF            string // its API root
	TLS            func() (*tls.Config, error)
	Type, Instance string
	Profile        []byte
	Load           func() int64
	Log            *slog.Logger
	// Shared means that other processes are the same instance. It is then left to lapse when all their heartbeats have ended.
	Shared bool
	// Registered is told after each attempt whether the NRF has the profile.
	Registered func(bool)

	client    http.Client
	token     string
	heartbeat time.Duration
}

const nrfTimeout, nrfRetry, defaultHeartbeat = 5 * time.Second, 2 * time.Second, 10 * time.Second

// Keep registers, sends heartbeats, and registers again whenever one fails. It deregisters when the context ends.
func (r *Registration) Keep(ctx context.Context) {
	r.client, r.heartbeat = newClient((&net.Dialer{Timeout: patience}).DialContext, r.TLS), defaultHeartbeat
	defer r.client.CloseIdleConnections()
	for lastFailure := ""; ctx.Err() == nil; Sleep(ctx, nrfRetry) {
		err := r.manage(ctx, http.MethodPut, "application/json", r.Profile)
		if err == nil {
			r.Log.Info("registered with the NRF", "instance", r.Instance)
			r.Registered(true)
			lastFailure = ""
		}
		for err == nil && Sleep(ctx, r.heartbeat*3/4) {
			const beat = `[{"op":"replace","path":"/nfStatus","value":"REGISTERED"},{"op":"add","path":"/load","value":%d}]`
			err = r.manage(ctx, http.MethodPatch, "application/json-patch+json", fmt.Appendf(nil, beat, r.Load()))
		}
		r.Registered(false)
		if ctx.Err() == nil && err.Error() != lastFailure {
			lastFailure = err.Error()
			r.Log.Warn("not registered with the NRF, and trying again", "error", err)
		}
	}
	if r.Shared {
		return
	}
	if err := r.manage(context.WithoutCancel(ctx), http.MethodDelete, "", nil); err != nil {
		r.Log.Warn("could not deregister from the NRF", "error", err)
	}
}

// manage calls the NRF about this instance. If that wants a token, it gets one and calls again.
func (r *Registration) manage(ctx context.Context, method, contentType string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, nrfTimeout)
	defer cancel()
	var profile struct {
		HeartBeatTimer int32 `json:"heartBeatTimer"`
	}
	path := "/nnrf-nfm/v1/nf-instances/" + r.Instance
	err := r.call(ctx, method, path, contentType, body, &profile)
	if p, ok := errors.AsType[*Problem](err); ok && p.Status == http.StatusUnauthorized {
		if err := r.renewToken(ctx); err != nil {
			return err
		}
		err = r.call(ctx, method, path, contentType, body, &profile)
	}
	if profile.HeartBeatTimer > 0 {
		r.heartbeat = time.Duration(profile.HeartBeatTimer) * time.Second
	}
	return err
}

func (r *Registration) renewToken(ctx context.Context) error {
	form := url.Values{
		"grant_type": {"client_credentials"}, "nfInstanceId": {r.Instance}, "nfType": {r.Type},
		"targetNfType": {"NRF"}, "scope": {"nnrf-nfm"},
	}
	var grant struct {
		Token string `json:"access_token"`
	}
	r.token = ""
	err := r.call(ctx, http.MethodPost, "/oauth2/token", "application/x-www-form-urlencoded", []byte(form.Encode()), &grant)
	r.token = grant.Token
	return err
}

func (r *Registration) call(ctx context.Context, method, path, contentType string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, r.NRF+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", r.Type+"-"+r.Instance)
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	if r.token != "" {
		request.Header.Set("Authorization", "Bearer "+r.token)
	}
	reply, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := bounded.ReadAtMost(reply.Body, 1<<20)
	if reply.StatusCode/100 != 2 {
		return Problemf(reply.StatusCode, "", "%s %s: %s: %.200s", method, path, reply.Status, text)
	}
	if err != nil || len(text) == 0 {
		return err
	}
	return Unmarshal(text, result)
}
