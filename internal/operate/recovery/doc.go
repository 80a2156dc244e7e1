// Package recovery founds eras on an operator's word: `muster form` and `muster recover`.
//
// What a recovery keeps and gives up is decided here, and shown to the operator first. Begin with recover.go.
package recovery
