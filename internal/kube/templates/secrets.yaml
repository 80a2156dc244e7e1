{{- /* Everything that must not be committed. */}}
apiVersion: v1
kind: Secret
metadata: {name: muster-operator, namespace: {{quote .Namespace}}}
data:
  ca.pem: {{file "credentials/ca.pem"}}
  passwords: {{file "credentials/passwords"}}
  operator.key: {{file "operator/operator.key"}}
---
# What Prometheus needs to read /metrics.
apiVersion: v1
kind: Secret
metadata: {name: muster-metrics, namespace: {{quote .Namespace}}}
data:
  ca.pem: {{file "credentials/ca.pem"}}
  username: {{base64 "default"}}
  password: {{base64 password}}
{{- range .Groups}}
{{- range .}}
---
apiVersion: v1
kind: Secret
metadata: {name: {{.}}, namespace: {{quote $.Namespace}}}
data:
  ca.pem: {{file "credentials/ca.pem"}}
  operators.pem: {{file "credentials/operators.pem"}}
  passwords: {{file "credentials/passwords"}}
  hints.key: {{file "credentials/hints.key"}}
  g{{.Group}}.key: {{file (printf "credentials/g%d.key" .Group)}}
  {{.}}.pem: {{file (printf "credentials/%v.pem" .)}}
{{- end}}
{{- end -}}
