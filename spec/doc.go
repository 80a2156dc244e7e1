// Package spec holds Promela models of the handoff and the roll call. Its tests
// check them with Spin; README.md says what they show and what they leave out.
package spec
