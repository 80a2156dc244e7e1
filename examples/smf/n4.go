package main

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/wmnsk/go-pfcp/ie"
	"github.com/wmnsk/go-pfcp/message"
)

// n4 is an instance's side of its conversation with the user plane.
type n4 struct {
	*endpoint
	upf netip.AddrPort
}

// associate introduces this instance to the user plane, whose reports of
// downlink traffic then go to sawTraffic.
func associate(ctx context.Context, upfAddr string, sawTraffic func(context.Context, uint64) (pduSession, error)) (*n4, error) {
	upf, err := netip.ParseAddrPort(upfAddr)
	if err != nil {
		return nil, err
	}
	e, err := listenPFCP(func(_ netip.AddrPort, request message.Message) message.Message {
		if request.MessageType() != message.MsgTypeSessionReportRequest {
			return nil
		}
		session, err := sawTraffic(ctx, request.SEID())
		cause := ie.CauseRequestAccepted
		if err != nil {
			cause = ie.CauseRequestRejected
		}
		return message.NewSessionReportResponse(0, 0, session.UserPlaneSEID, 0, 0, ie.NewCause(cause))
	})
	if err != nil {
		return nil, err
	}
	response, err := ask[*message.AssociationSetupResponse](ctx, e, upf,
		message.NewAssociationSetupRequest(0, nodeID("smf"), ie.NewRecoveryTimeStamp(time.Now())))
	if err != nil {
		return nil, err
	}
	return &n4{e, upf}, accepted(response.Cause)
}

// establish has the user plane hold packets for the session's address and report
// them, as for a phone whose radio is idle. It returns the user plane's SEID.
func (n *n4) establish(ctx context.Context, p pduSession) (uint64, error) {
	const (
		rule            = 1
		ipv4Destination = 0x02 | 0x04
		bufferAndNotify = 0x04 | 0x08
	)
	response, err := ask[*message.SessionEstablishmentResponse](ctx, n.endpoint, n.upf,
		message.NewSessionEstablishmentRequest(0, 0, 0, 0, 0, nodeID("smf"), ie.NewFSEID(p.SEID, loopback, nil),
			ie.NewCreatePDR(ie.NewPDRID(rule), ie.NewPrecedence(255), ie.NewFARID(rule), ie.NewPDI(
				ie.NewSourceInterface(ie.SrcInterfaceCore),
				ie.NewUEIPAddress(ipv4Destination, p.IP.String(), "", 0, 0))),
			ie.NewCreateFAR(ie.NewFARID(rule), ie.NewApplyAction(bufferAndNotify))))
	if err != nil {
		return 0, err
	}
	if err := accepted(response.Cause); err != nil {
		return 0, err
	}
	return seidOf(response.UPFSEID)
}

// adopt tells the user plane that this instance now controls the session. One
// that is half made is left for its subscriber's next attempt, or to expire.
func (n *n4) adopt(ctx context.Context, p pduSession) error {
	if p.UserPlaneSEID == 0 {
		return nil
	}
	response, err := ask[*message.SessionModificationResponse](ctx, n.endpoint, n.upf,
		message.NewSessionModificationRequest(0, 0, p.UserPlaneSEID, 0, 0, ie.NewFSEID(p.SEID, loopback, nil)))
	if err != nil {
		return err
	}
	return acceptedOrGone(response.Cause)
}

// delete removes a session from the user plane. It is safe to repeat.
func (n *n4) delete(ctx context.Context, p pduSession) (err error) {
	if p.UserPlaneSEID == 0 {
		// It may have been installed just before its owner died. Asking again
		// gets its name, or a refusal that shows it is not there.
		if p.UserPlaneSEID, err = n.establish(ctx, p); errors.Is(err, addressInUse) {
			return nil
		} else if err != nil {
			return err
		}
	}
	response, err := ask[*message.SessionDeletionResponse](ctx, n.endpoint, n.upf,
		message.NewSessionDeletionRequest(0, 0, p.UserPlaneSEID, 0, 0))
	if err != nil {
		return err
	}
	return acceptedOrGone(response.Cause)
}

const (
	addressInUse  = refusal(ie.CauseRuleCreationModificationFailure)
	noSuchSession = refusal(ie.CauseSessionContextNotFound)
)

func acceptedOrGone(cause *ie.IE) error {
	if err := accepted(cause); !errors.Is(err, noSuchSession) {
		return err
	}
	return nil
}

func seidOf(fseid *ie.IE) (uint64, error) {
	if fseid == nil {
		return 0, refusal(ie.CauseMandatoryIEMissing)
	}
	fields, err := fseid.FSEID()
	if err != nil {
		return 0, err
	}
	return fields.SEID, nil
}
