{{- /* Everything that must not be committed. */}}
apiVersion: v1
kind: Secret
metadata: {name: muster-operator, namespace: {{quote .Namespace}}}
data:
  ca.pem: {{file "credentials/ca.pem"}}
  operators.pem: {{file "credentials/operators.pem"}}
  users.json: {{base64 .Users}}
  operator.key: {{file "operator/operator.key"}}
---
# What Prometheus needs to read /metrics. This user can read no session.
apiVersion: v1
kind: Secret
metadata: {name: muster-metrics, namespace: {{quote .Namespace}}}
data:
  ca.pem: {{file "credentials/ca.pem"}}
  username: {{base64 .Metrics.User}}
  password: {{base64 .Metrics.Password}}
{{- if .Options.Guards}}
---
apiVersion: v1
kind: Secret
metadata: {name: muster-guard, namespace: {{quote .Namespace}}, labels: {app: muster-guard}}
data:
  guard.pem: {{base64 (print .GuardKey.Certificate .GuardKey.Key)}}
{{- end}}
{{- range .Groups}}
{{- range .}}
---
apiVersion: v1
kind: Secret
metadata: {name: {{.}}, namespace: {{quote .Namespace}}, labels: { {{- .Labels}}}}
data:
  ca.pem: {{file "credentials/ca.pem"}}
  operators.pem: {{file "credentials/operators.pem"}}
  users.json: {{base64 $.Users}}
  hints.key: {{file "credentials/hints.key"}}
  {{- if not .IsWitness}}
  g{{.Group}}.key: {{file (printf "credentials/g%d.key" .Group)}}
  {{- end}}
  {{.}}.pem: {{file (printf "credentials/%v.pem" .)}}
{{- end}}
{{- end -}}
