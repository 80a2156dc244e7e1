{{- if .Options.Guards}}
{{- range .Guards}}
---
apiVersion: v1
kind: Service
metadata: {name: {{.}}, namespace: {{quote $.Namespace}}, labels: {app: muster-guard}}
spec:
  selector: {app: muster-guard, guard: {{.}}}
  ports:
    - {port: 443, targetPort: {{$.GuardPort}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{.}}, namespace: {{quote $.Namespace}}, labels: {app: muster-guard}}
spec:
  selector:
    matchLabels: {app: muster-guard, guard: {{.}}}
  template:
    metadata:
      labels: {app: muster-guard, guard: {{.}}}
    spec:
      {{template "pod-basics" $}}
        {{template "leaves-a-dead-node"}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{if $.Options.LooseZones}}kubernetes.io/hostname{{else}}topology.kubernetes.io/zone{{end}}
              labelSelector:
                matchLabels: {app: muster-guard}
                matchExpressions: [{key: guard, operator: NotIn, values: [{{.}}]}]
      containers:
        - name: muster
          image: {{quote $.Options.Image}}
          args: [guard, --dir=/fleet, --key=/guard/guard.pem]
          readinessProbe:
            httpGet: {path: /livez, port: {{$.GuardPort}}, scheme: HTTPS}
            periodSeconds: 5
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 512Mi}
          securityContext: {{template "container-security"}}
          volumeMounts:
            - {name: config, mountPath: /fleet}
            - {name: secret, mountPath: /guard}
      volumes:
        - name: config
          {{template "config-volume"}}
        - name: secret
          secret: {secretName: muster-guard, defaultMode: 0440}
{{- end}}
---
# The guards ask the voters before each eviction, since the budgets go on counting a dead node's
# pods for most of a minute. Either may refuse. If neither answers, the budgets decide alone.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingWebhookConfiguration
metadata: {name: muster-{{.Namespace}}, labels: {app: muster-guard}}
webhooks:
  {{- range .Guards}}
  - name: {{.}}.muster.internal
    admissionReviewVersions: [v1]
    sideEffects: None
    failurePolicy: Ignore
    timeoutSeconds: 10
    clientConfig:
      service: {name: {{.}}, namespace: {{quote $.Namespace}}, path: /evictions}
      caBundle: {{base64 $.GuardKey.Certificate}}
    rules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods/eviction]}
    matchConditions:
      - {name: voters, expression: 'request.name.matches("^[gw][0-9]+-s[0-5]-0$")'}
    namespaceSelector:
      matchExpressions:
        - key: kubernetes.io/metadata.name
          operator: In
          values:
            {{- range $.Namespaces}}
            - {{quote .}}
            {{- end}}
  {{- end}}
{{- end -}}
