// Package upgrades takes fleets of earlier releases' real binaries to this build. Run its tests with -tags full.
package upgrades
