package resolver

import "strings"

// inCluster completes a name that ends in ".svc" with the domain of the Kubernetes cluster, if a resolv.conf is a pod's.
// Only the third entry of a pod's search list finds such a name, and a lower ndots would just add a fourth query.
func inCluster(host, conf string) string {
	for line := range strings.Lines(conf) {
		words := strings.Fields(line)
		for _, word := range words {
			if domain, ok := strings.CutPrefix(word, "svc."); ok && words[0] == "search" {
				return host + "." + strings.TrimSuffix(domain, ".") + "."
			}
		}
	}
	return host
}
