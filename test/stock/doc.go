// Package stock tests Redis's own client libraries, unmodified, against real fleets. Where a library is
// at fault, the test also runs it against a real Redis Cluster. Run them with -tags full.
package stock
