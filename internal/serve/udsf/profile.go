package udsf

import (
	"context"
	"maps"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"

	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

type object = map[string]any

// register keeps the gateway's profile at the NRF until the context ends.
func (g *Gateway) register(ctx context.Context) error {
	root, err := url.Parse(g.Root)
	if err != nil {
		return err
	}
	registration := sbi.Registration{
		NRF: g.NRF, TLS: g.ClientTLS, Type: "UDSF", Instance: g.Instance, Profile: binfmt.JSON(g.profile(root)), Load: g.gate.Load, Log: g.Log,
		Shared: g.Replicated, Registered: func(is bool) { g.metrics.registered.Set(map[bool]float64{true: 1}[is]) },
	}
	registration.Keep(ctx)
	return nil
}

// profile returns the NFProfile of TS 29.510.
func (g *Gateway) profile(root *url.URL) object {
	profile, endpoint := object{"nfInstanceId": g.Instance, "nfType": "UDSF", "nfStatus": "REGISTERED"}, object{"transport": "TCP"}
	if port, err := strconv.Atoi(root.Port()); err == nil {
		endpoint["port"] = port
	}
	switch addr, err := netip.ParseAddr(root.Hostname()); {
	case err != nil:
		profile["fqdn"] = root.Hostname()
	case addr.Is4():
		profile["ipv4Addresses"], endpoint["ipv4Address"] = []any{addr}, addr
	default:
		profile["ipv6Addresses"], endpoint["ipv6Address"] = []any{addr}, addr
	}

	services := object{}
	for name, version := range map[string]string{"nudsf-dr": "1.3.0", "nudsf-timer": "1.2.0"} {
		services[name] = object{
			"serviceInstanceId": name, "serviceName": name, "scheme": root.Scheme, "nfServiceStatus": "REGISTERED",
			"versions": []any{object{"apiVersionInUri": "v1", "apiFullVersion": version}}, "ipEndPoints": []any{endpoint},
		}
		if root.Path != "" {
			services[name].(object)["apiPrefix"] = root.EscapedPath()
		}
	}
	services["nudsf-dr"].(object)["supportedFeatures"] = strconv.FormatInt(allFeatures, 16)
	// NRFs before release 16 know only the list.
	profile["nfServiceList"], profile["nfServices"] = services, slices.Collect(maps.Values(services))

	ranges := map[string][]object{}
	for realm, storages := range g.realms {
		for id := range storages {
			ranges[realm] = append(ranges[realm], object{"pattern": "^" + regexp.QuoteMeta(id) + "$"})
		}
	}
	profile["udsfInfo"] = object{"storageIdRanges": ranges}
	return profile
}
