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
	Cluster fleet.Cluster
	// Revision is that of the record which has the sites.
	Revision string
	Error    string
}

// rereadEvery spares the API server, which lists every pod for each reply.
const rereadEvery = 10 * time.Second

// Pods is the Platform of a fleet on Kubernetes.
type Pods struct {
	requests io.Writer
	replies  *json.Decoder

	// These are from the last reply.
	cluster  fleet.Cluster
	revision string
	config   *fleet.Config
	replied  time.Time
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
	return ctx, &Pods{requests: out, replies: json.NewDecoder(replies), config: f}
}

// Layout has a place for each node that has one of the voters' pods.
func (p *Pods) Layout(context.Context) (*Layout, *fleet.Config, error) {
	if time.Since(p.replied) > rereadEvery {
		if err := p.ask(request{}); err != nil {
			return nil, nil, err
		}
	}
	c := p.config
	l := &Layout{Sites: c.Sites, Revision: p.revision, Crossing: c.Crossing(), Unpinned: c.CheckPinned(), Groups: groupsIn(c), config: c}
	for _, node := range slices.Compact(slices.Sorted(maps.Values(p.cluster.Nodes))) {
		l.Places = append(l.Places, Place{fleet.Host{Name: node, Zone: c.ZoneOf(node)}, true, true})
	}
	return l, c, nil
}

// Apply has the relay make a change.
func (p *Pods) Apply(_ context.Context, change Change) error {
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
	p.replied, p.revision = time.Now(), r.Revision
	if !reflect.DeepEqual(r.Cluster, p.cluster) { // a new configuration costs new connections
		p.cluster = r.Cluster
		p.config, err = p.config.On(r.Cluster)
	}
	return err
}

// Relay answers the requests in a command's output until that ends, and copies the rest of it to shown.
func Relay(ctx context.Context, f *fleet.Config, output io.Reader, input, shown io.Writer) error {
	var cluster *kube.Cluster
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
			cluster, r.Cluster, r.Revision = next, next.Cluster, next.Revision()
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
		}
	}
	return kube.ReadCluster(ctx, f)
}
