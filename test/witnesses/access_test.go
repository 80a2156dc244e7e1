//go:build full

package witnesses

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/serve/peer"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

const requestFrame, replyFrame = 1, 2

// exchange sends one frame to a process, with the certificate of a voter of some group, and returns the reply.
func (f *witnessed) exchange(to *rig.Process, as int, request []byte) (reply witness.Reply, err error) {
	credentials, err := f.Config.Credentials(as, 0)
	must(f.t, err)
	config := credentials.PeerTLS()
	config.NextProtos = []string{"muster-witness"}
	conn, err := tls.Dial("tcp", fleet.PeerAddr(to.Addr()), config)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	must(f.t, conn.SetDeadline(time.Now().Add(f.Patience)))
	_, err = conn.Write(peer.AppendFrame(nil, func(buf []byte) []byte { return append(append(buf, requestFrame), request...) }))
	for err == nil {
		var size uint32
		var frame []byte
		err = binary.Read(conn, binary.BigEndian, &size)
		if err == nil {
			frame, err = io.ReadAll(io.LimitReader(conn, int64(size)))
		}
		if len(frame) > 0 && frame[0] == replyFrame {
			err = reply.Decode(frame[1:])
			break
		}
	}
	return reply, err
}

// expect repeats a request until a leader has answered it.
func (f *witnessed) expect(want witness.Status, as int, q witness.Request) (reply witness.Reply) {
	f.t.Helper()
	f.Await("the witness answers", func() (err error) {
		reply, err = f.exchange(f.Leader(f.Witnesses[0]...), as, q.Append(nil))
		if err == nil && reply.Status == witness.Unavailable {
			err = errors.New("it is unavailable")
		}
		return err
	})
	if reply.Status != want {
		f.t.Fatalf("%v by group %d ended in %v, and should have ended in %v", q.Op, as, reply.Status, want)
	}
	return reply
}

func TestACertificateTouchesOnlyItsOwnGroupsRecords(t *testing.T) {
	f := boot(t, 2)
	read := witness.Request{Op: witness.Read, Group: 0}
	found := f.expect(witness.OK, 0, read)
	record := found.Records[0]
	f.expect(witness.Forbidden, 1, read)
	late := witness.Position{Founding: witness.Founding{Era: 1 << 60}}
	f.expect(witness.Forbidden, 1, witness.Request{Op: witness.Delete, Group: 0, ID: record.ID, Base: late})
	f.expect(witness.Missing, 1, witness.Request{Op: witness.Delete, Group: 1, ID: record.ID, Base: late})
	for as, request := range map[int][]byte{witness.Group(1): read.Append(nil), 0: []byte("no request")} {
		if reply, err := f.exchange(f.Leader(f.Witnesses[0]...), as, request); err == nil {
			t.Errorf("%s sent %q, and was answered: %+v", witness.GroupName(as), request, reply)
		}
	}

	// A record that needs no other, and the closing of one, also take the operator's signature.
	key, err := f.Config.OperatorKey()
	must(t, err)
	another := orders.Order{Kind: orders.Form, Fleet: f.Config.Name, Group: 1}
	another.Sign(key)
	id := witness.ID{1}
	for _, q := range []witness.Request{
		{Op: witness.Create, ID: id, Ticket: found.Ticket, Base: late, List: witness.List{{ID: id}}},
		{Op: witness.Close, ID: id, Version: 1},
	} {
		for _, q.Proof = range [][]byte{nil, ed25519.Sign(key, read.SignedText()), binfmt.JSON(another)} {
			f.expect(witness.Forbidden, 0, q)
		}
		q.Proof = ed25519.Sign(key, q.SignedText())
		f.expect(witness.OK, 0, q)
	}
	f.expectWhole()
}

func TestADataVoterTakesNoReceiptFromADataVotersCertificate(t *testing.T) {
	f := boot(t, 2)
	for as := range f.groups {
		if _, err := f.exchange(f.Leader(f.groups[0]...), as, nil); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it keeps a link to group %d as if that were a witness: %v", as, err)
		}
	}
}

func TestAWitnessSaysWhetherItsReceiptsWentToProcessesThatAreStillConnected(t *testing.T) {
	f := boot(t, 2)
	await := func(linked bool) {
		f.Await(fmt.Sprint("that one is connected is ", linked), func() error {
			quiet := slices.Min(f.expect(witness.OK, 0, witness.Request{Op: witness.Read}).LinkedQuiet)
			if (quiet != witness.Never) != linked {
				return fmt.Errorf("their last receipt was %v ago", quiet)
			}
			return nil
		})
	}
	await(true)
	rig.Kill(f.groups[0]...)
	await(false)
}
