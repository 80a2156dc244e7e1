package sbi

import exact "sigs.k8s.io/json"

// Unmarshal reads another function's JSON. Unlike encoding/json, it matches the names of members exactly.
func Unmarshal(text []byte, into any) error {
	return exact.UnmarshalCaseSensitivePreserveInts(text, into)
}
