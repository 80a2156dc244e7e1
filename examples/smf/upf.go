package main

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/wmnsk/go-pfcp/ie"
	"github.com/wmnsk/go-pfcp/message"
)

// A userPlane stands in for a UPF. It keeps the table that one would, and
// forwards no packets. It knows nothing of Muster, which makes it an independent check.
type userPlane struct {
	*endpoint
	started time.Time

	mu         sync.Mutex
	associated map[netip.AddrPort]bool
	sessions   map[uint64]*forwarding // by our SEID
	lastSEID   uint64
}

type forwarding struct {
	ip      netip.Addr
	smf     netip.AddrPort // where reports go
	smfSEID uint64
}

func startUserPlane() (u *userPlane, err error) {
	u = &userPlane{started: time.Now(), associated: map[netip.AddrPort]bool{}, sessions: map[uint64]*forwarding{}}
	u.endpoint, err = listenPFCP(u.handle)
	return u, err
}

func (u *userPlane) handle(from netip.AddrPort, request message.Message) message.Message {
	u.mu.Lock()
	defer u.mu.Unlock()
	ok, notFound := ie.NewCause(ie.CauseRequestAccepted), ie.NewCause(ie.CauseSessionContextNotFound)
	f := u.sessions[request.SEID()]
	switch request := request.(type) {
	case *message.AssociationSetupRequest:
		u.associated[from] = true
		return message.NewAssociationSetupResponse(0, nodeID("upf"), ok, ie.NewRecoveryTimeStamp(u.started))
	case *message.SessionEstablishmentRequest:
		return u.establish(from, request)
	case *message.SessionModificationRequest:
		if f == nil {
			return message.NewSessionModificationResponse(0, 0, 0, 0, 0, notFound)
		}
		if seid, err := seidOf(request.CPFSEID); err == nil {
			f.smf, f.smfSEID = from, seid
		}
		return message.NewSessionModificationResponse(0, 0, f.smfSEID, 0, 0, ok)
	case *message.SessionDeletionRequest:
		if f == nil {
			return message.NewSessionDeletionResponse(0, 0, 0, 0, 0, notFound)
		}
		delete(u.sessions, request.SEID())
		return message.NewSessionDeletionResponse(0, 0, f.smfSEID, 0, 0, ok)
	}
	return nil
}

// establish takes a second request with the same SEID and address as a repeat.
func (u *userPlane) establish(from netip.AddrPort, request *message.SessionEstablishmentRequest) message.Message {
	smfSEID, err := seidOf(request.CPFSEID)
	respond := func(cause uint8, more ...*ie.IE) message.Message {
		return message.NewSessionEstablishmentResponse(0, 0, smfSEID, 0, 0, append(more, nodeID("upf"), ie.NewCause(cause))...)
	}
	if !u.associated[from] {
		return respond(ie.CauseNoEstablishedPFCPAssociation)
	}
	if err != nil || len(request.CreatePDR) == 0 {
		return respond(ie.CauseMandatoryIEMissing)
	}
	address, err := request.CreatePDR[0].UEIPAddress()
	if err != nil {
		return respond(ie.CauseMandatoryIEIncorrect)
	}
	ip, _ := netip.AddrFromSlice(address.IPv4Address.To4())
	seid, f := u.find(ip)
	if f == nil {
		u.lastSEID++
		seid = u.lastSEID
	} else if f.smfSEID != smfSEID {
		return respond(uint8(addressInUse))
	}
	u.sessions[seid] = &forwarding{ip, from, smfSEID}
	return respond(ie.CauseRequestAccepted, ie.NewFSEID(seid, loopback, nil))
}

func (u *userPlane) find(ip netip.Addr) (uint64, *forwarding) {
	for seid, f := range u.sessions {
		if f.ip == ip {
			return seid, f
		}
	}
	return 0, nil
}

func (u *userPlane) count() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.sessions)
}

// deliver acts as if a packet had come for a session's address: it checks that
// the session is installed, and reports to the instance that controls it.
func (u *userPlane) deliver(ctx context.Context, p pduSession) error {
	u.mu.Lock()
	seid, f := u.find(p.IP)
	if seid != p.UserPlaneSEID || f == nil || f.smfSEID != p.SEID {
		u.mu.Unlock()
		return fmt.Errorf("the user plane lacks the session of %s", p.Subscriber)
	}
	smf := f.smf
	u.mu.Unlock()

	response, err := ask[*message.SessionReportResponse](ctx, u.endpoint, smf,
		message.NewSessionReportRequest(0, 0, p.SEID, 0, 0, ie.NewReportType(0, 0, 0, 1), ie.NewDownlinkDataReport(ie.NewPDRID(1))))
	if err != nil {
		return err
	}
	return accepted(response.Cause)
}
