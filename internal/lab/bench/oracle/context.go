package oracle

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"sync"
)

// A context is a JSON value like those that a 5G core keeps for a subscriber. Its names are 3GPP's,
// and template.go says how to read the fields in angle brackets.
//
// Like noise, it is a function of the key's identity, the write's stamp and its size. It begins with
// the stamp and the number of its parts, so it can be checked by making it again.
//
// Figures from different builds are comparable only while these bytes stay the same. See journal/benchmark-values.md.

// The first three parts make about 1 KiB. A larger context has more, which are the last three in turn.
var contextParts = [...]string{
	`,"supi":"imsi-00101<digits 10 never>","pei":"imeisv-35<shared-digits 6 never><digits 8 never>",` +
		`"gpsi":"msisdn-1<digits 10 never>","ratType":"<NR|NR|NR|EUTRA sometimes>","guti":"00101ca<shared-hex 4 never><hex 8 rarely>",` +
		`"cmState":"<CONNECTED|IDLE always>","security":{"ngKsi":<number 2 rarely>,"kamf":"<hex 64 rarely>","knasInt":"<hex 32 rarely>","knasEnc":"<hex 32 rarely>",` +
		`"nh":"<hex 64 often>","ncc":<number 3 often>,"algorithms":"<NIA2-NEA2|NIA1-NEA1|NIA2-NEA0|NIA3-NEA3 never>",` +
		`"ulCount":<number 14 always>,"dlCount":<number 14 always>}`,

	`,"ranUeNgapId":<number 24 often>,"nrLocation":{"tai":{"plmnId":{"mcc":"001","mnc":"01"},"tac":"000<hex 3 sometimes>"},` +
		`"nrCellId":"00<hex 7 sometimes>","ueLocationTimestamp":17990<digits 8 always>}`,

	`,"smContext<part>":{"ref":"<uuid never>","dnn":"<internet|internet|ims|iot.example never>",` +
		`"sNssai":{"sst":1,"sd":"00000<number 2 never>"},"ueIpv4":"10.<number 8 never>.<number 8 never>.<number 8 never>",` +
		`"seid":"<hex 8 never>","ulTeid":"<hex 8 never>","dlTunnel":{"ipv4Addr":"172.20.<number 8 sometimes>.<number 8 sometimes>",` +
		`"gtpTeid":"<hex 8 often>"},"pcfId":"<shared-hex 8 never>","5qi":<9|9|8|5 never>,` +
		`"sessionAmbr":{"uplink":"<50|100|200 never> Mbps","downlink":"<1|2|5 never>00 Mbps"},"ulVolume":<number 26 always>,"dlVolume":<number 32 always>}`,

	`,"pccRule<part>":{"precedence":<number 8 never>,"flowInfos":[{"flowDescription":"permit out <ip|6|17 never> from ` +
		`198.51.<number 8 never>.<number 8 never> <number 16 never> to assigned","flowDirection":"<BIDIRECTIONAL|DOWNLINK|UPLINK never>"}],` +
		`"qos":{"5qi":<1|2|5|8|9 never>,"maxbrUl":"<number 7 rarely> Mbps","maxbrDl":"<number 10 rarely> Mbps",` +
		`"arp":{"priorityLevel":<number 3 never>,"preemptCap":"<NOT_PREEMPT|MAY_PREEMPT never>","preemptVuln":"PREEMPTABLE"}},` +
		`"ratingGroup":<number 6 never>,"chargingId":<number 32 never>,"grantedUnits":<number 30 always>}`,

	`,"subscription<part>":{"id":"<uuid never>","nfId":"<shared-hex 8 never>-7d1e-4c52-9a36-<shared-hex 12 never>",` +
		`"eventNotifyUri":"https://<nef|pcf|udm|nwdaf never><number 4 never>.5gc.mnc001.mcc001.3gppnetwork.org/callback/v1/<hex 16 never>",` +
		`"eventList":[{"type":"<LOCATION_REPORT|REACHABILITY_REPORT|CONNECTIVITY_STATE_REPORT never>"}],` +
		`"remainReports":<number 10 always>,"expiry":17991<digits 8 rarely>}`,
}

const (
	// MinContextSize is about the length of a context that has only its first part.
	MinContextSize = 512
	// leadingParts is how many parts every write changes. It also changes one of the others.
	leadingParts = 3

	// A context begins with contextStart, 16 digits of its stamp, 4 of its number of parts, and a quote.
	contextStart = `{"etag":"`
	contextHead  = len(contextStart) + 16 + 4 + 1
)

var compiledParts = sync.OnceValue(func() (parts []template) {
	for _, text := range contextParts {
		parts = append(parts, compile(text))
	}
	return parts
})

// AppendContext appends the context of about the given size that the write stamped stamp gives to a key.
func AppendContext(buf []byte, identity, stamp uint64, size int) []byte {
	c := context{identity: identity, stamp: stamp, parts: 1}
	templates := compiledParts()
	for left := size - contextHead - templates[0].usual; left > templates[kindOf(c.parts)].usual/2; c.parts++ {
		left -= templates[kindOf(c.parts)].usual
	}
	for part := range c.parts {
		buf = c.appendPart(buf, part)
	}
	return buf
}

type context struct {
	identity, stamp uint64
	parts           int
}

// kindOf returns which of contextParts a part is made from.
func kindOf(part int) int {
	if part < len(contextParts) {
		return part
	}
	return len(contextParts) - 3 + (part-len(contextParts))%3
}

// appendPart includes the start of the context in its first part, and the end in its last.
func (c context) appendPart(buf []byte, part int) []byte {
	if part == 0 {
		buf = binary.LittleEndian.AppendUint64(append(buf, contextStart...), hexDigits(c.stamp>>32))
		buf = binary.LittleEndian.AppendUint64(buf, hexDigits(c.stamp))
		buf = append(binary.LittleEndian.AppendUint32(buf, uint32(hexDigits(uint64(c.parts))>>32)), '"')
	}
	own, write := newNoise(c.identity, 0, part), newNoise(c.identity, c.stamp, 0)
	luck := write.next()
	changed := part < leadingParts || part == leadingParts+int(luck>>32)%(c.parts-leadingParts)
	var sources [paces]noise
	for pace := range sources {
		sources[pace] = noise(own.next())
		if changed && luck%100 < freshPercent[pace] {
			sources[pace] = noise(scramble(uint64(sources[pace]) ^ luck))
		}
	}
	buf = compiledParts()[kindOf(part)].fill(buf, part, &sources)
	if part == c.parts-1 {
		buf = append(buf, '}')
	}
	return buf
}

// claimedContext reads the start of a value, and reports whether it is that of a context.
func claimedContext(value []byte) (c context, ok bool) {
	if len(value) < contextHead || string(value[:len(contextStart)]) != contextStart {
		return c, false
	}
	var raw [10]byte
	_, err := hex.Decode(raw[:], value[len(contextStart):contextHead-1])
	return context{stamp: binary.BigEndian.Uint64(raw[:]), parts: int(binary.BigEndian.Uint16(raw[8:]))}, err == nil
}

func (c context) is(value []byte) bool {
	var room [1536]byte
	same := c.parts > 0
	for part := 0; same && part < c.parts; part++ {
		value, same = bytes.CutPrefix(value, c.appendPart(room[:0], part))
	}
	return same && len(value) == 0
}
