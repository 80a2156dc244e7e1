package adminapi

// The calls on a group's horizon of IDs are POSTs to its leader, which the operator signs. They may be repeated.
const (
	// DateIDsPath takes the present time as a writeid.Birth. From then on the group keeps a horizon, and refuses undated IDs.
	DateIDsPath = "/v1/date-ids"
	// HorizonPath takes a list of writeid.Span, and puts those births behind the horizon, unless a restore has already opened the group.
	HorizonPath = "/v1/horizon"
)
