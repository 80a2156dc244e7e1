// Package recovery founds eras on an operator's word: `muster form` and `muster recover`.
//
// It gathers the evidence, prints the plan and performs the steps. Package rescue decides them.
package recovery
