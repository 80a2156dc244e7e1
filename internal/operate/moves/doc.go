// Package moves plans and carries out moves of hash slots. Begin with moveplan.go, and then read mover.go and transfer.go.
package moves
