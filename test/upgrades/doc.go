// Package upgrades takes fleets of the last release's real binary to this build. Run its tests with -tags full.
package upgrades
