// Package udsf tests `muster udsf` as its callers see it, with real gateways and voters. Run them with -tags full.
//
// To check all that they send and receive against 3GPP's OpenAPI files too, set MUSTER_OPENAPI to a folder
// that has those of release 19. They are 3GPP's copyright, and so are not in this repository.
package udsf
