package sites

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
)

// On Kubernetes a command has two halves, since only a pod can reach the voters, and no pod has any right over the cluster.
// The half in an operator's pod decides, and has [Pods] for its Platform. That writes requests among the command's
// output. The half outside, [Relay], carries them out with the operator's kubectl, and replies on the command's input.

// requestMark begins a line of output that is a request.
const requestMark = "\x1e"

// A request without a Change only asks for the cluster.
type request struct{ Change *Change }

type reply struct {
	// Cluster has the pods where they are now, and Record is what they are to read.
	Cluster, Record fleet.Cluster
	// Revision is that of the record.
	Revision string
	Nodes    []kube.Node
	// Unplaced means that the scheduler has yet to choose a stand-in's node.
	Unplaced bool
	Error    string
}

// rereadEvery spares the API server, which lists every pod for each reply. rereadUnplaced applies while a plan rests on a guess.
const rereadEvery, rereadUnplaced = 10 * time.Second, time.Second

// Pods is the Platform of a fleet on Kubernetes.
type Pods struct {
	requests io.Writer
	replies  *json.Decoder
	folder   *fleet.Config

	// These are from the last reply.
	last    reply
	config  *fleet.Config
	replied time.Time
}

// NewPods returns the platform of a command whose input and output lead to a [Relay].
// The context ends with that input, since `kubectl exec` passes no signal on.
func NewPods(ctx context.Context, f *fleet.Config, in io.Reader, out io.Writer) (context.Context, *Pods) {
	ctx, cancel := context.WithCancel(ctx)
	replies, copied := io.Pipe()
	go func() {
		_, err := io.Copy(copied, in)
		cancel()
		copied.CloseWithError(err)
	}()
	return ctx, &Pods{requests: out, replies: json.NewDecoder(replies), folder: f, config: f}
}

// Layout has a place for each node that has one of the voters' pods.
func (p *Pods) Layout(context.Context) (*Layout, *fleet.Config, error) {
	if age := time.Since(p.replied); age > rereadEvery || p.last.Unplaced && age > rereadUnplaced {
		if err := p.ask(request{}); err != nil {
			return nil, nil, err
		}
	}
	c := p.config
	recorded, err := p.folder.On(p.last.Record)
	l := &Layout{Sites: c.Sites, Revision: p.last.Revision, Crossing: c.Crossing(), Unpinned: c.CheckPinned(), Groups: groupsIn(c), config: c, recorded: recorded}
	nodes := map[string]kube.Node{}
	for _, n := range p.last.Nodes {
		nodes[n.Name] = n
		if n.Spare {
			l.Spares = append(l.Spares, Place{n.Host, !n.BarsGroups, !n.BarsWitnesses})
		}
	}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(p.last.Cluster.Nodes))) {
		l.Places = append(l.Places, Place{fleet.Host{Name: name, Zone: c.ZoneOf(name)}, !nodes[name].BarsGroups, !nodes[name].BarsWitnesses})
	}
	return l, c, err
}

// Apply has the relay make a change. That also stops the stand-ins of any group that a shrink has retired.
func (p *Pods) Apply(_ context.Context, change Change) error {
	for v := range fleet.VotersOf(p.config.Groups, len(p.config.Voters)) {
		if p.last.Cluster.SecondHomes[v.String()] != "" {
			change.Stop = append(change.Stop, v)
		}
	}
	return p.ask(request{&change})
}

func (p *Pods) ask(q request) error {
	text, err := json.Marshal(q)
	if err == nil {
		_, err = fmt.Fprintf(p.requests, "%s%s\n", requestMark, text)
	}
	var r reply
	if err == nil {
		err = p.replies.Decode(&r)
	}
	if err != nil {
		return fmt.Errorf("the command outside the cluster has gone: %w", err)
	} else if r.Error != "" {
		return errors.New(r.Error)
	}
	if !reflect.DeepEqual(r.Cluster, p.last.Cluster) { // a new configuration costs new connections
		p.config, err = p.config.On(r.Cluster)
	}
	p.replied, p.last = time.Now(), r
	return err
}

// Relay answers the requests in a command's output until that ends, and copies the rest of it to shown.
func Relay(ctx context.Context, f *fleet.Config, output io.Reader, input, shown io.Writer) error {
	var cluster *kube.Cluster
	var prompts sync.WaitGroup
	defer prompts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for lines := bufio.NewReader(output); ; {
		line, ended := lines.ReadBytes('\n')
		words, text, isRequest := bytes.Cut(line, []byte(requestMark))
		if _, err := shown.Write(words); err != nil || ended != nil {
			return err
		} else if !isRequest {
			continue
		}
		var r reply
		if next, err := carryOut(ctx, f, cluster, text); err != nil {
			r.Error = err.Error()
		} else {
			if cluster != nil && next.Revision() != cluster.Revision() {
				prompts.Go(func() { next.PromptKubelets(ctx) })
			}
			cluster, r = next, reply{Cluster: next.Cluster, Record: next.Record, Revision: next.Revision(), Nodes: next.Usable, Unplaced: next.Unplaced}
		}
		if err := json.NewEncoder(input).Encode(r); err != nil {
			return err
		}
	}
}

// carryOut makes a request's change to the cluster as the command last saw it, and reads the cluster again.
func carryOut(ctx context.Context, f *fleet.Config, seen *kube.Cluster, text []byte) (*kube.Cluster, error) {
	var q request
	if err := json.Unmarshal(text, &q); err != nil || q.Change != nil && seen == nil {
		return nil, errors.New("the operator's pod asks for something unknown: use the build of muster that its image has")
	}
	if q.Change != nil {
		start := map[fleet.Voter]fleet.Host{}
		for _, s := range q.Change.Start {
			start[s.Voter] = s.Place
		}
		if err := seen.Change(ctx, q.Change.Sites, start, q.Change.Stop); err != nil {
			return nil, err
		} else if err := seen.StopFormerStandIns(ctx, q.Change.Settled); err != nil {
			return nil, err
		}
	}
	return kube.ReadCluster(ctx, f)
}
