// Package sites tests the loss of zones, and homes, on hosts that each have a network namespace. Run them with -tags full.
package sites
