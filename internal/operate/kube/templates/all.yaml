{{- define "pod-basics" -}}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      priorityClassName: {{quote (or .Options.PriorityClass (print "muster-" .Namespace))}}
      {{- with .Options.PullSecrets}}
      imagePullSecrets:
        {{- range .}}
        - {name: {{quote .}}}
        {{- end}}
      {{- end}}
      {{- with .Options.NodeSelector}}
      nodeSelector:
        {{- range $label, $value := .}}
        {{quote $label}}: {{quote $value}}
        {{- end}}
      {{- end}}
      tolerations:
        {{- range .Tolerations}}
        - {key: {{quote .Key}}, operator: {{.Operator}}, value: {{quote .Value}}, effect: {{quote .Effect}}}
        {{- end}}
{{- end -}}
{{- /* Either of the next two may follow pod-basics, whose list they continue. */ -}}
{{- define "waits-for-its-node" -}}
        # A StatefulSet cannot replace a pod on a node that does not answer, so an
        # eviction would only stop the pod when its node is heard from again.
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute}
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute}
{{- end -}}
{{- define "leaves-a-dead-node" -}}
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 10}
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 10}
{{- end -}}
{{- define "container-security" -}}
{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end -}}
{{- define "config-volume" -}}
projected: {sources: [{configMap: {name: muster-routes, optional: true}}, {configMap: {name: muster}}, {configMap: {name: muster-sites, optional: true, items: [{key: sites.toml, path: cluster/sites.toml}]}}]}
{{- end -}}
# Written by "muster manifests".
{{- if not .Options.NoSecrets}}
# This holds private keys: pipe it to kubectl, and do not commit it.
{{- template "secrets.yaml" .}}
{{- if not .Options.OnlySecrets}}
---
{{- end}}
{{- end}}
{{- if not .Options.OnlySecrets}}
{{- template "fleet.yaml" .}}
{{- template "operator.yaml" .}}
{{- template "guards.yaml" .}}
{{- template "backup.yaml" .}}
{{- template "udsf.yaml" .}}
{{- template "groups.yaml" .}}
{{- end}}
