package sbi

import (
	"crypto/tls"
	"sync"
	"time"
)

// Certificate returns a source of the certificate in two files. That reads them again if a second
// has passed, so they can be renewed with no restart. While they do not match, it keeps the last pair that did.
func Certificate(certFile, keyFile string) (func() *tls.Certificate, error) {
	var mu sync.Mutex
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	read := time.Now()
	return func() *tls.Certificate {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > time.Second {
			read = time.Now()
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				pair = renewed
			}
		}
		return new(pair)
	}, err
}
