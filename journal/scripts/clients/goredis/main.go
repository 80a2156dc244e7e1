//go:build ignore

// Increments keys through go-redis, with the documented settings and a certificate.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

func main() {
	logging.Disable()
	var config *tls.Config
	if pair, err := tls.LoadX509KeyPair("smf.pem", "smf.pem"); err == nil {
		ca, _ := os.ReadFile("fleet/credentials/ca.pem")
		config = &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{pair}}
		config.RootCAs.AppendCertsFromPEM(ca)
	}
	ctx, c := context.Background(), redis.NewClusterClient(&redis.ClusterOptions{Addrs: strings.Split(os.Args[1], ","), TLSConfig: config,
		DialTimeout: 200 * time.Millisecond, ReadTimeout: 200 * time.Millisecond, DialerRetries: 1, MaxRedirects: -1})
	for _, key := range os.Args[2:] {
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				if n, err := c.Incr(ctx, key).Result(); err == nil {
					fmt.Println("ok", time.Now().UnixMilli(), key, n)
				} else {
					fmt.Println("unknown", time.Now().UnixMilli(), key, err)
					c.ReloadState(ctx)
				}
			}
		}()
	}
	time.Sleep(20 * time.Minute)
}
