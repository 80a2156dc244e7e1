package session

// A kindSpec has all that the store knows about one Kind of op. A new kind needs a constant in op.go, a row
// in the table below, and the functions that the row names.
type kindSpec struct {
	// perform carries the op out. It is nil if this build does not know the kind.
	perform func(*Store, *Op, *Result) Status
	// check verifies a write from a peer or a disk: see check.go. It is nil if the trait limited is enough, or if any arguments will do.
	check func(*Op) error
	// level is the feature level that introduced a kind of write. levelOf, unless nil, may ask for more for one op.
	level   int
	levelOf func(*Op) int
	subject subject
	traits  traits
	weight  estimate // see weight.go
}

// A subject says what an op is about. That decides which group may answer it (serves.go), and which reads could show its effect (footprint.go).
type subject uint8

const (
	wholeGroup  subject = iota // any group answers it, and a write may change anything
	oneKey                     // Key
	manyKeys                   // Keys
	keyValues                  // Keys, which are key, value, key, value...
	watchedKeys                // Keys, and the op itself fails if the group does not serve one
	anchor                     // the hash slots whose digest is in Fence
)

type traits uint8

const (
	counts     traits = 1 << iota // its result is N, which is remembered in place of the fence
	takesDate                     // its TTL may have been worked out from a date, which is then in Cursor
	mayBePart                     // it may be a part of an Atomic op
	byConsumer                    // a consumer sends it to follow the feed
	adds                          // it may add a record, even if it has no Value
	limited                       // its key, owner, value, TTL and labels must be within the limits of a session
	frees                         // it brings a voter's memory down
)

// kinds is filled in by init, since the functions that it names read it.
var kinds [256]kindSpec

func init() {
	kinds = [256]kindSpec{
		Create:   {perform: (*Store).create, level: 1, subject: oneKey, traits: limited | mayBePart | adds},
		Update:   {perform: (*Store).change, level: 1, subject: oneKey, traits: limited | mayBePart},
		Handover: {perform: (*Store).change, level: 1, subject: oneKey, traits: limited | mayBePart},
		Touch:    {perform: (*Store).change, level: 1, subject: oneKey, traits: limited | mayBePart},
		Delete:   {perform: (*Store).change, level: 1, subject: oneKey, traits: limited | mayBePart | frees},

		Put:   {perform: (*Store).putSession, level: SearchLevel, subject: oneKey, traits: limited | counts | adds},
		Erase: {perform: (*Store).erase, level: SearchLevel, subject: oneKey, traits: limited | frees},
		Patch: {perform: (*Store).change, level: SearchLevel, subject: oneKey, traits: limited | mayBePart},

		Set:        {perform: (*Store).plain, level: 1, subject: oneKey, traits: limited | takesDate | adds},
		SetExpired: {perform: (*Store).plain, level: 2, subject: oneKey, traits: limited | takesDate},
		SetMany:    {perform: (*Store).setMany, check: (*Op).checkPairs, level: 2, subject: keyValues, traits: adds},
		Remove:     {perform: (*Store).remove, level: 1, subject: manyKeys, traits: counts | frees},
		Increment:  {perform: (*Store).plain, level: 1, subject: oneKey, traits: limited | counts | adds},
		Expire:     {perform: (*Store).plain, level: 1, subject: oneKey, traits: limited | counts | takesDate},
		ExpireIf:   {perform: (*Store).plain, level: 2, subject: oneKey, traits: limited | counts},
		Edit:       {perform: (*Store).edit, check: (*Op).checkEdit, level: 3, subject: oneKey, traits: counts, weight: byVerb},

		Watch:  {perform: (*Store).watch, level: 2, subject: oneKey},
		Guard:  {perform: (*Store).guard, level: 2, levelOf: (*Op).levelOfGuard, subject: watchedKeys},
		Atomic: {perform: (*Store).atomic, check: (*Op).checkAtomic, level: 2, levelOf: (*Op).levelOfParts, subject: manyKeys, weight: byParts},

		Reserve:        {perform: (*Store).reserve, level: 1, subject: oneKey, traits: limited | adds},
		Revoke:         {perform: (*Store).revoke, level: 1, subject: oneKey, traits: limited | frees},
		Release:        {perform: (*Store).release, level: 1, subject: oneKey, traits: counts | frees},
		NoteRecoveries: {perform: (*Store).noteRecoveries, level: RecoveriesLevel},
		RevokeMany:     {perform: (*Store).revokeMany, level: RecoveriesLevel},

		CreatePool:   {perform: (*Store).createPool, check: (*Op).checkCreatePool, level: PoolsLevel, levelOf: (*Op).levelOfCreatePool, subject: oneKey, traits: adds},
		TakeFromPool: {perform: (*Store).takeFromPool, check: (*Op).checkTake, level: PoolsLevel, subject: oneKey, traits: adds},
		CountStrays:  {perform: (*Store).countStrays, subject: anchor, weight: byPage},
		ReadPool:     {perform: (*Store).readPool, subject: oneKey},

		Subscribe:   {perform: (*Store).subscribe, level: 1, subject: anchor, traits: limited},
		Acknowledge: {perform: (*Store).acknowledge, level: 1, subject: anchor, traits: limited | byConsumer | frees},
		Unsubscribe: {perform: (*Store).unsubscribe, level: 1, subject: anchor, traits: counts | frees},

		Freeze: {perform: (*Store).moveStep, check: (*Op).checkMove, level: 2},
		Stage:  {perform: (*Store).moveStep, check: (*Op).checkMove, level: 2, levelOf: (*Op).levelOfContents},
		Drop:   {perform: (*Store).moveStep, check: (*Op).checkMove, level: 2},
		Align:  {perform: (*Store).moveStep, check: (*Op).checkAlign, level: 3},
		Amend:  {perform: (*Store).amend, check: (*Op).checkAmend, levelOf: (*Op).levelOfAmendment, level: WitnessLevel},
		Load:   {perform: (*Store).restore, level: 2, levelOf: (*Op).levelOfItems},
		Open:   {perform: (*Store).restore, level: 2},

		Date:         {perform: (*Store).date, level: EventsLevel},
		FenceOwner:   {perform: (*Store).fenceOwner, level: EventsLevel, levelOf: (*Op).levelOfFence, subject: anchor, traits: limited | counts, weight: byPage},
		UnfenceOwner: {perform: (*Store).unfenceOwner, level: EventsLevel, subject: anchor, traits: counts | frees, weight: byKeyAlone},
		ReadTimers:   {perform: (*Store).readTimers, subject: oneKey},
		ListFences:   {perform: (*Store).listFences, subject: anchor, weight: byPage},

		ChangeRecords: {perform: (*Store).useRecords, check: (*Op).checkRecords, level: WitnessLevel},
		ReadRecords:   {perform: (*Store).useRecords},

		DateIDs:      {perform: (*Store).dateIDs, level: DatedIDsLevel},
		Reckon:       {perform: (*Store).reckon, level: HeldBirthsLevel},
		RaiseHorizon: {perform: (*Store).raiseHorizon, level: DatedIDsLevel},

		Get:              {perform: (*Store).getSession, subject: oneKey, weight: byHeirs},
		Inspect:          {perform: (*Store).inspect, subject: oneKey, weight: byVerb},
		Resolve:          {perform: (*Store).resolve, subject: oneKey, weight: byKeyAlone},
		ReadStamp:        {perform: (*Store).readStamp, subject: oneKey, weight: byKeyAlone},
		Count:            {perform: (*Store).count},
		Arrival:          {perform: (*Store).moveStep},
		Scan:             {perform: (*Store).scanSessions, subject: anchor, weight: byPage},
		Find:             {perform: (*Store).scanSessions, subject: anchor, weight: byPage},
		FindInHashSlot:   {perform: (*Store).findInHashSlot, subject: oneKey, weight: byPage},
		Lookup:           {perform: (*Store).lookup, subject: oneKey, weight: byLookup},
		ScanReservations: {perform: (*Store).scanReservations, subject: anchor, weight: byPage},
		Expired:          {perform: (*Store).readExpired, subject: anchor, traits: byConsumer, weight: byPage},
		Subscription:     {perform: (*Store).subscription, subject: anchor, traits: byConsumer},
	}
}

func (k Kind) has(t traits) bool { return kinds[k].traits&t != 0 }

// Anchored reports whether ops of this kind are about a whole group. Their Fence is
// the digest of the anchor that they came with.
func (k Kind) Anchored() bool { return kinds[k].subject == anchor }

// ByConsumer reports whether ops of this kind are those that a consumer sends to follow the feed.
func (k Kind) ByConsumer() bool { return k.has(byConsumer) }

// MayBePart reports whether [Op.AddPart] takes every write of this kind. It takes counters too.
func (k Kind) MayBePart() bool { return k.has(mayBePart) }

// Adds reports whether a write of this kind may add a record even if it has no Value.
func (k Kind) Adds() bool { return k.has(adds) }

// Frees reports whether writes of this kind are the ones that bring a voter's memory down.
// Any other may add to it, since even a touch copies its session while a snapshot is being read.
func (k Kind) Frees() bool { return k.has(frees) }

// keyStep returns the distance between the keys in an op's Keys, which may have values between them.
func (k Kind) keyStep() int {
	if kinds[k].subject == keyValues {
		return 2
	}
	return 1
}
