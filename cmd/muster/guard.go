package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/serve/web"
)

type guardCmd struct {
	fleetFlag
	Key string `required:"" type:"existingfile" placeholder:"FILE" help:"Its certificate and private key, in PEM."`
}

func (c *guardCmd) Run(ctx context.Context, _ *fleet.Config) error {
	var loading singleflight.Group // a drain evicts all of a node's pods at once
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+adminapi.LivePath, func(http.ResponseWriter, *http.Request) {})
	mux.Handle("POST /evictions", kube.Guard{Load: func() (*fleet.Config, error) {
		f, err, _ := loading.Do("", func() (any, error) { return c.load() })
		return f.(*fleet.Config), err
	}})
	secure := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(c.Key, c.Key) // it changes with the operator's key
		return &pair, err
	}}
	listener, err := net.Listen("tcp", fmt.Sprint(":", kube.GuardPort))
	if err != nil {
		return err
	}
	return web.Serve(ctx, listener, web.Config{
		Handler: mux, Log: slog.Default(), TLS: func() (*tls.Config, error) { return secure, nil }, MaxConnections: 640, ReplyTimeout: time.Minute,
	})
}
