package roster

// A Preference says who should lead a group. Voters may disagree on it, and no vote depends on it.
type Preference struct {
	// Order lists the slots, the best leader first.
	Order []int
	// AtHome marks the slots that are near the group's clients, and Shunned those that should lead only while no other can.
	AtHome, Shunned [MaxSlots]bool
}
