// Package bundles exchanges the fleet's files between an operator's folder and the voters.
package bundles
