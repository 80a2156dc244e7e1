// Package health says what is wrong with a fleet, and what to do about it. It is `muster status`.
//
// report.go gathers a Report from diagnose.go, which judges each group, and checks.go, which judges the fleet. text.go prints it.
package health
