package kube

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/backup"
)

// Options are what fleet.toml does not say. Only Image is needed.
type Options struct {
	Image string
	// PodNetwork gives each data voter an IP address of its own instead of its node's.
	// Such an address falls silent when its pod goes, which proves nothing, so a group
	// of which three pods are killed and made anew needs an operator, unless roll_call is "fenced".
	PodNetwork bool

	// Storage, Memory and CPU are Kubernetes quantities, for each data voter. Memory, if given, is
	// both requested and the limit. It and Storage default to what fleet.toml
	// calls for, and Memory may not be less.
	Storage, Memory, CPU string
	requestedMemory      string
	// An empty StorageClass is the cluster's default.
	StorageClass string
	// WitnessStorageClass defaults to StorageClass. WitnessNodes is the LABEL=VALUE of the nodes that run the witnesses, and
	// no data voter. Both are needed, unless fleet.toml accepts sharing.
	WitnessStorageClass, WitnessNodes string

	// PriorityClass names an existing class. If it is empty, the manifests make one.
	PriorityClass string
	PullSecrets   []string
	NodeSelector  map[string]string
	// Tolerations are taints, written KEY[=VALUE][:EFFECT] as for kubectl taint.
	Tolerations []string
	// Guards adds two of [Guard], and their webhook, which takes cluster-wide rights.
	Guards bool
	// PodMonitor adds an object for the Prometheus Operator, which must be installed.
	PodMonitor bool

	// LooseZones only prefers to spread a group over zones. Otherwise no zone may have three of its voters.
	LooseZones bool
	// OnlyZone pins every voter to one zone, or with noZone to the nodes that are in none.
	OnlyZone string
	// pinnedZone is [fleet.Config.PinnedZone]. A pin takes the place of any spreading.
	pinnedZone func(fleet.Voter) string

	// BackupSchedule, if set, is a cron schedule on which backups go to the PersistentVolumeClaim BackupClaim.
	// They are encrypted for BackupRecipients, and the newest BackupKeep are kept.
	BackupSchedule, BackupClaim string
	BackupRecipients            []string
	BackupKeep                  int

	UDSF UDSF

	// NoSecrets and OnlySecrets each select a part of the manifests.
	NoSecrets, OnlySecrets bool
}

const (
	// volumeStores is how many times max_store_mib a volume holds if fleet.toml has no volume_gib. That is more
	// than a voter needs, but running fleets have volumes of this size, and a StatefulSet's cannot change.
	volumeStores   = 8
	leastVolumeGiB = 8
)

// A witness holds no sessions, and a few MiB of records, so it is sized like the voter of a small store.
var (
	witnessMemory  = fmt.Sprint(fleet.Settings{MaxStoreMiB: 64}.VoterMemoryMiB(), "Mi")
	witnessStorage = fmt.Sprint(leastVolumeGiB, "Gi")
)

// OnPodNetwork is false of every witness. Nothing fences one, so it can restart only on evidence that its last voters are gone.
func (o Options) OnPodNetwork(p pod) bool { return o.PodNetwork && !p.IsWitness() }

// A nodeRule has the fields of Kubernetes' NodeSelectorRequirement, with at most one value.
type nodeRule struct{ Key, Operator, Value string }

const noZone = "none"

// Zone is the one to which a pod is pinned, if any.
func (o Options) Zone(p pod) string { return cmp.Or(o.OnlyZone, o.pinnedZone(p.Voter)) }

// IsSpread reports whether the scheduler keeps a pod from being its group's third in a zone.
func (o Options) IsSpread(p pod) bool { return !o.LooseZones && o.Zone(p) == "" }

var labelValue = regexp.MustCompile(`^[[:alnum:]]([\w.-]{0,61}[[:alnum:]])?$`)

func (o Options) checkOnlyZone(f *fleet.Config) error {
	switch {
	case o.OnlyZone == "":
	case len(f.PodZones) > 0:
		return errors.New("fleet.toml pins the pods to two zones, with pod_zones: leave out --only-zone")
	case !labelValue.MatchString(o.OnlyZone):
		return fmt.Errorf("--only-zone is %q: write one value of the nodes' label %s, or %s", o.OnlyZone, zoneLabel, noZone)
	}
	return nil
}

// NodeRules keep a voter on the witnesses' nodes or off them, if they have any, and in its Zone.
func (o Options) NodeRules(p pod) (rules []nodeRule) {
	if label, value, found := strings.Cut(o.WitnessNodes, "="); found && p.IsWitness() {
		rules = append(rules, nodeRule{label, "In", value})
	} else if found {
		rules = append(rules, nodeRule{label, "NotIn", value})
	}
	if o.OnlyZone == noZone {
		rules = append(rules, nodeRule{zoneLabel, "DoesNotExist", ""})
	} else if zone := o.Zone(p); zone != "" {
		rules = append(rules, nodeRule{zoneLabel, "In", zone})
	}
	return rules
}

// checkSharing requires that no restore of the groups' nodes or volumes takes the witnesses along, unless the operator has accepted that.
func (o Options) checkSharing(f *fleet.Config) error {
	label, value, _ := strings.Cut(o.WitnessNodes, "=")
	_, isSelected := o.NodeSelector[label]
	switch {
	case o.WitnessNodes != "" && (label == "" || value == "" || strings.ContainsAny(value, "=, ")):
		return fmt.Errorf("--witness-nodes is %q: write one LABEL=VALUE, like muster=witness", o.WitnessNodes)
	case isSelected:
		return fmt.Errorf("--node-selector applies to every pod, so --witness-nodes needs another label than %q", label)
	case f.MustPartWitnesses() && !o.OnlySecrets && (o.WitnessNodes == "" || cmp.Or(o.WitnessStorageClass, o.StorageClass) == o.StorageClass):
		return errors.New("the witnesses would share the groups' nodes or storage class, and a restore that takes both back loses saved writes unnoticed. " +
			"Give them their own with --witness-nodes and --witness-storage-class. To accept sharing instead, " + fleet.HowToAcceptSharing)
	}
	return nil
}

// complete fills in the defaults, and checks the sizes against the memory that a voter may use.
func (o *Options) complete(s fleet.Settings) error {
	neededMiB := s.VoterMemoryMiB()
	volumeGiB := cmp.Or(s.VolumeGiB, max((volumeStores*s.MaxStoreMiB+1023)/1024, leastVolumeGiB))
	if o.Storage == "" && volumeGiB < s.LeastDiskGiB() {
		return fmt.Errorf("max_store_mib calls for volumes of at least %d GiB, and volume_gib is %d: raise that in fleet.toml. "+
			"If the fleet is running, expand its PersistentVolumeClaims instead, and pass --storage %[2]dGi", s.LeastDiskGiB(), volumeGiB)
	}
	o.Storage = cmp.Or(o.Storage, fmt.Sprint(volumeGiB, "Gi"))
	o.WitnessStorageClass = cmp.Or(o.WitnessStorageClass, o.StorageClass)
	o.CPU = cmp.Or(o.CPU, "250m")
	o.requestedMemory = cmp.Or(o.Memory, fmt.Sprint(s.ReservedMemoryMiB(), "Mi"))
	o.Memory = cmp.Or(o.Memory, fmt.Sprint(neededMiB, "Mi"))

	o.BackupKeep = cmp.Or(o.BackupKeep, 7)
	if err := cmp.Or(o.checkBackup(), o.UDSF.check()); err != nil {
		return err
	}

	memory, err := parseQuantity(o.Memory)
	for _, size := range []string{o.Storage, o.CPU} {
		_, bad := parseQuantity(size)
		err = errors.Join(err, bad)
	}
	if err == nil && memory < float64(neededMiB<<20) {
		return fmt.Errorf("a voter limited to %s could be killed before it answers OOM: give it %dMi, or lower max_store_mib in fleet.toml", o.Memory, neededMiB)
	}
	return err
}

// checkBackup finds now the mistakes that would otherwise make a job fail at night.
func (o *Options) checkBackup() error {
	switch {
	case o.BackupSchedule == "" && o.BackupClaim == "" && len(o.BackupRecipients) == 0:
		return nil
	case o.BackupSchedule == "" || o.BackupClaim == "" || o.BackupKeep < 0:
		return errors.New("a scheduled backup needs both --backup-schedule and --backup-claim, and must keep at least one")
	case len(strings.Fields(o.BackupSchedule)) != 5 && !strings.HasPrefix(o.BackupSchedule, "@"):
		return fmt.Errorf(`%q is not a cron schedule: write five fields, like "30 2 * * *"`, o.BackupSchedule)
	}
	_, err := backup.CreateStream(io.Discard, "", o.BackupRecipients)
	return err
}

var (
	quantity = regexp.MustCompile(`^(\d+(?:\.\d+)?)([a-zA-Z]*)$`)
	units    = map[string]float64{
		"m": 1e-3, "": 1, "k": 1e3, "M": 1e6, "G": 1e9, "T": 1e12,
		"Ki": 1 << 10, "Mi": 1 << 20, "Gi": 1 << 30, "Ti": 1 << 40,
	}
)

// parseQuantity reads the usual forms of a Kubernetes quantity.
func parseQuantity(text string) (float64, error) {
	if match := quantity.FindStringSubmatch(text); match != nil {
		if number, _ := strconv.ParseFloat(match[1], 64); number*units[match[2]] > 0 {
			return number * units[match[2]], nil
		}
	}
	return 0, fmt.Errorf("%q is not a quantity: write it as Kubernetes does, like 8Gi or 250m", text)
}

// A toleration has the fields of Kubernetes' type of that name.
type toleration struct{ Key, Operator, Value, Effect string }

func parseTolerations(taints []string) (tolerations []toleration, err error) {
	for _, taint := range taints {
		pair, effect, _ := strings.Cut(taint, ":")
		key, value, hasValue := strings.Cut(pair, "=")
		if key == "" || !slices.Contains([]string{"", "NoSchedule", "PreferNoSchedule", "NoExecute"}, effect) {
			return nil, fmt.Errorf("%q is not a taint: write KEY[=VALUE][:EFFECT], like dedicated=muster:NoSchedule", taint)
		}
		t := toleration{key, "Exists", value, effect}
		if hasValue {
			t.Operator = "Equal"
		}
		tolerations = append(tolerations, t)
	}
	return tolerations, nil
}
