{{- with .Options.UDSF}}{{if .Storages}}
---
apiVersion: v1
kind: Service
metadata: {name: udsf, namespace: {{quote $.Namespace}}, labels: {app: muster-udsf}}
spec:
  selector: {app: muster-udsf}
  ports:
    - {name: sbi, port: 8443, targetPort: sbi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: udsf, namespace: {{quote $.Namespace}}, labels: {app: muster-udsf}}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: muster-udsf}
---
# It needs a Secret named udsf, with the password of the user udsf, and tls.crt, tls.key and ca.crt from the core's own authority.
apiVersion: apps/v1
kind: Deployment
metadata: {name: udsf, namespace: {{quote $.Namespace}}, labels: {app: muster-udsf}}
spec:
  replicas: {{or .Replicas 3}}
  selector:
    matchLabels: {app: muster-udsf}
  template:
    metadata:
      labels: {app: muster-udsf}
    spec:
      {{template "pod-basics" $}}
        {{template "leaves-a-dead-node"}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: muster-udsf}
      containers:
        - name: muster
          image: {{quote $.Options.Image}}
          args:
            {{- range .Args $.Fleet $.Namespace}}
            - {{quote .}}
            {{- end}}
          # An older image, as in a rollback, would refuse this as a flag.
          env:
            - {name: MUSTER_UDSF_REPLICATED, value: "true"}
          ports:
            - {name: sbi, containerPort: 8443}
            - {name: metrics, containerPort: 9090}
          readinessProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 2
          # It serves on until every node has stopped sending it new connections.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext: {{template "container-security"}}
          volumeMounts:
            - {name: config, mountPath: /fleet}
            - {name: secret, mountPath: /udsf}
      volumes:
        - name: config
          projected:
            sources:
              - configMap: {name: muster}
              - secret: {name: muster-metrics, items: [{key: ca.pem, path: credentials/ca.pem}]}
        - name: secret
          secret: {secretName: udsf, defaultMode: 0440}
{{- if $.Options.PodMonitor}}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: udsf, namespace: {{quote $.Namespace}}, labels: {app: muster-udsf}}
spec:
  selector:
    matchLabels: {app: muster-udsf}
  podMetricsEndpoints:
    - {port: metrics, interval: 10s}
{{- end}}
{{- end}}{{end -}}
