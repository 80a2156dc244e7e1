package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
)

type manifestsCmd struct {
	fleetFlag
	Image string `required:"" xor:"output" help:"The container image, built from deploy/Dockerfile."`
	// Waves gives an order of restarts that keeps every group serving. It is off because it replaces the manifests in the
	// output. Turn it on if a tool other than `muster upgrade` replaces the pods. See journal/manifest-rollouts.md.
	Waves bool `required:"" xor:"output" help:"Print no manifests, but the selectors of the pods to restart in turn for an upgrade, beginning with one pod."`
	// With "pod", data voters need no privileged namespace and no ports on the nodes, and network policies apply to them. It
	// is off, unless roll_call is "fenced", because three pods of a group that are killed and made anew then need an operator.
	// Choose it if the cluster forbids the host's network. See journal/pods.md.
	Network string `enum:"auto,host,pod" default:"auto" placeholder:"host|pod" help:"Whose IP address a data voter binds (default: pod if roll_call is \"fenced\", and otherwise host)."`
	// With "omit" the output is safe to commit, and "only" prints the rest. They are off because the pods cannot start
	// without their Secrets. Choose them if manifests are kept in version control. See journal/pods.md.
	Secrets string `enum:"include,omit,only" default:"include" placeholder:"include|omit|only" help:"Which Secrets to print: ${enum}. Without them the output is safe to commit."`

	Memory              string `placeholder:"SIZE" help:"Each voter's memory request and limit (default: what max_store_mib calls for)."`
	CPU                 string `placeholder:"CORES" help:"The CPU requested for each voter (default: 250m)."`
	Storage             string `placeholder:"SIZE" help:"Each voter's volume (default: volume_gib, or without that eight times max_store_mib and at least 8Gi)."`
	StorageClass        string `placeholder:"NAME" help:"The class of the voters' volumes (default: the cluster's)."`
	WitnessStorageClass string `placeholder:"NAME" help:"The class of the witnesses' volumes, which must have no snapshots. It is needed unless fleet.toml accepts sharing."`
	WitnessNodes        string `placeholder:"LABEL=VALUE" help:"The label of the nodes that run the witnesses, and no data voter. It is needed likewise."`

	PriorityClass string            `placeholder:"NAME" help:"An existing priority class (default: make one)."`
	Guards        string            `enum:"auto,on,off" default:"auto" placeholder:"on|off" help:"Whether to add a webhook that asks the voters before each eviction. It takes cluster-wide rights (default: on, unless --priority-class is given)."`
	PullSecret    []string          `placeholder:"NAME" help:"Secrets for pulling the image."`
	NodeSelector  map[string]string `placeholder:"LABEL=VALUE" help:"Run only on nodes with this label."`
	Tolerate      []string          `placeholder:"KEY[=VALUE][:EFFECT]" help:"Run on nodes with this taint too."`
	// PodMonitor has Prometheus scrape the voters with no further set-up. It is off because applying it fails where its
	// definition is not installed. Turn it on if the cluster has the Prometheus Operator. See journal/pods.md.
	PodMonitor bool `help:"Add a PodMonitor, for clusters that have the Prometheus Operator."`
	// With "prefer", pods start even where three of a group must share a zone. It is off because that zone's loss can then take
	// saved writes. Choose it only to upgrade a fleet that is already so placed. See journal/bugs/unknown-zones-passed-placement.md.
	Zones    string `enum:"require,prefer" default:"require" placeholder:"require|prefer" help:"Whether a pod waits rather than be a group's third in one zone (default: require). Prefer is only for upgrading a fleet that was made with it."`
	OnlyZone string `placeholder:"NAME|none" help:"Run every voter in this one zone, or with none on nodes that have no zone label. For two zones, set pod_zones in fleet.toml."`

	BackupSchedule  string   `placeholder:"CRON" help:"Add a CronJob that makes a backup on this schedule."`
	BackupClaim     string   `placeholder:"NAME" help:"The existing PersistentVolumeClaim to which it writes."`
	BackupRecipient []string `xor:"encryption" placeholder:"AGE-KEY" help:"Encrypt those backups for this age public key."`
	BackupKeep      int      `nonzero:"" placeholder:"N" help:"How many of them to keep (default: 7)."`
	// BackupUnencrypted saves keeping a key. It is off because whoever can read the claim then has every session. Turn it
	// on if the claim is encrypted and guarded as the voters' volumes are. See journal/unsafe-defaults.md.
	BackupUnencrypted bool `xor:"encryption" help:"Leave those backups unencrypted."`

	UDSFStorage  []string `name:"udsf-storage" placeholder:"REALM/STORAGE" help:"Add Nudsf gateways that serve this storage."`
	UDSFReplicas int      `name:"udsf-replicas" nonzero:"" placeholder:"N" help:"How many gateways (default: 3)."`
	UDSFFlag     []string `name:"udsf-flag" sep:"none" placeholder:"--FLAG=VALUE" help:"Pass this flag to the gateways. It may be repeated."`
}

// checkGateways finds now the mistakes that would keep their pods from starting.
func checkGateways(gateways kube.UDSF) error {
	if len(gateways.Storages) == 0 {
		return nil
	}
	var command udsfCmd
	_, err := kong.Must(&command).Parse(gateways.Args("fleet", "namespace")[1:])
	if err := cmp.Or(err, command.checkFlags(), command.checkAccess("")); err != nil {
		return fmt.Errorf("the gateways' flags: %w", err)
	}
	return nil
}

func (c *manifestsCmd) Run(f *fleet.Config) error {
	if c.Waves && f.HasWitnesses() {
		return errors.New("the waves would leave out the witnesses, which have another namespace: use `muster upgrade --manifests`")
	}
	if c.Waves {
		_, err := fmt.Println(strings.Join(kube.Waves(f.Groups), "\n"))
		return err
	}
	if c.BackupSchedule != "" && len(c.BackupRecipient) == 0 && !c.BackupUnencrypted {
		return errors.New("the scheduled backups would show every session to whoever can read their claim: " +
			"give --backup-recipient, or accept that with --backup-unencrypted")
	}
	if err := f.CheckPodNetwork(); err != nil && c.Network == "pod" {
		return err
	}
	gateways := kube.UDSF{Storages: c.UDSFStorage, Replicas: c.UDSFReplicas, Flags: c.UDSFFlag}
	if err := cmp.Or(f.Ambiguity(), checkGateways(gateways)); err != nil {
		return err
	}
	// The output goes straight to kubectl, which must get all of it or none.
	var text bytes.Buffer
	if err := kube.Write(&text, f, kube.Options{
		Image: c.Image, PodNetwork: c.Network == "pod" || c.Network == "auto" && f.FencedRollCall(),
		NoSecrets: c.Secrets == "omit", OnlySecrets: c.Secrets == "only",
		Memory: c.Memory, CPU: c.CPU, Storage: c.Storage, StorageClass: c.StorageClass, WitnessStorageClass: c.WitnessStorageClass,
		PriorityClass: c.PriorityClass, PullSecrets: c.PullSecret, NodeSelector: c.NodeSelector, WitnessNodes: c.WitnessNodes,
		Guards:      c.Guards == "on" || c.Guards == "auto" && c.PriorityClass == "",
		Tolerations: c.Tolerate, PodMonitor: c.PodMonitor, LooseZones: c.Zones == "prefer", OnlyZone: c.OnlyZone,
		BackupSchedule: c.BackupSchedule, BackupClaim: c.BackupClaim,
		BackupRecipients: c.BackupRecipient, BackupKeep: c.BackupKeep, UDSF: gateways,
	}); err != nil {
		return err
	}
	if kube.NeedsServerSideApply(f) {
		fmt.Fprintf(os.Stderr, "This fleet.toml is too large for a plain apply: use `kubectl %s`.\n", strings.Join(kube.ApplyArgs(f), " "))
	}
	_, err := text.WriteTo(os.Stdout)
	return err
}
