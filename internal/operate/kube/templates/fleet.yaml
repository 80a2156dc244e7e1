{{- /* What all the voters share. */}}
# The one address that a client needs. It leads to a ready voter, which names all the others.
apiVersion: v1
kind: Service
metadata: {name: muster, namespace: {{quote .Namespace}}}
spec:
  selector: {app: muster, seed: "true"}
  ports:
    - {name: client, port: 6379, targetPort: client}
{{- range $namespace := .Namespaces}}
{{- range $.ConfigMaps}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{.Name}}, namespace: {{quote $namespace}}}
data:
  {{- range $name, $text := .Files}}
  {{$name}}: {{$text}}
  {{- end}}
{{- end}}
---
# These two are for the stand-ins that "muster site lose" makes.
apiVersion: v1
kind: Service
metadata: {name: stand-ins, namespace: {{quote $namespace}}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: muster, role: stand-in}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: stand-ins, namespace: {{quote $namespace}}}
spec:
  maxUnavailable: 0
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: muster, role: stand-in}
{{- end}}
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
  namespaceSelector:
    matchNames:
      {{- range .Namespaces}}
      - {{quote .}}
      {{- end}}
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
