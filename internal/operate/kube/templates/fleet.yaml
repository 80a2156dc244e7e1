{{- /* What all the voters share. */}}
apiVersion: v1
kind: ConfigMap
metadata: {name: muster, namespace: {{quote .Namespace}}}
binaryData:
  fleet.toml: {{file "fleet.toml"}}
  routes.pub: {{file "routes.pub"}}
{{- if not .Options.PriorityClass}}
---
# Preemption does not have to respect a disruption budget, so voters must
# outrank ordinary pods.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: {name: muster-{{.Namespace}}}
value: 1000000
description: The Muster fleet in the namespace {{.Namespace}}.
{{- end}}
{{- if .Options.PodNetwork}}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: muster, namespace: {{quote .Namespace}}}
spec:
  podSelector:
    matchLabels: {app: muster}
  policyTypes: [Ingress]
  ingress:
    # Never narrow this rule. Some network plugins reject what a policy denies, and
    # voters take a refused peer port for proof of death. Mutual TLS guards it.
    - ports:
        - {port: peer}
    - ports:
        - {port: client}
        - {port: http}
        - {port: gossip, protocol: UDP}
      from:
        - podSelector: {}
        - namespaceSelector:
            matchLabels: {muster.internal/client: "true"}
{{- end}}
{{- if .Options.PodMonitor}}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: muster, namespace: {{quote .Namespace}}}
spec:
  selector:
    matchLabels: {app: muster}
  podMetricsEndpoints:
    - port: http
      interval: 10s
      relabelings:
        - {targetLabel: job, replacement: muster}
      basicAuth:
        username: {name: muster-metrics, key: username}
        password: {name: muster-metrics, key: password}
      {{- if .TLS}}
      scheme: https
      tlsConfig:
        serverName: {{.ServerName}}
        ca:
          secret: {name: muster-metrics, key: ca.pem}
      {{- end}}
{{- end -}}
