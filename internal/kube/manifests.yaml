{{- define "pod-security" -}}
{runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
{{- end -}}
{{- define "container-security" -}}
{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end -}}
# Written by "muster manifests". This holds private keys and passwords: pipe it
# to kubectl, and do not commit it.
apiVersion: v1
kind: ConfigMap
metadata: {name: muster, namespace: {{quote .Namespace}}}
binaryData:
  fleet.toml: {{base64 "fleet.toml"}}
  routes.pub: {{base64 "routes.pub"}}
---
apiVersion: v1
kind: Secret
metadata: {name: muster-operator, namespace: {{quote .Namespace}}}
data:
  ca.pem: {{base64 "credentials/ca.pem"}}
  passwords: {{base64 "credentials/passwords"}}
  operator.key: {{base64 "operator/operator.key"}}
---
# A place inside the cluster for "muster form", "status", "replace" and
# "recover", which also serves the fleet page. No voter depends on it.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: operator, namespace: {{quote .Namespace}}}
spec:
  replicas: 1
  selector:
    matchLabels: {app: muster-operator}
  template:
    metadata:
      labels: {app: muster-operator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {{template "pod-security"}}
      containers:
        - name: muster
          image: {{quote .Options.Image}}
          args: [page]
          env:
            - {name: MUSTER_DIR, value: /fleet}
          securityContext: {{template "container-security"}}
          volumeMounts:
            - {name: record, mountPath: /fleet}
            - {name: config, mountPath: /fleet/fleet.toml, subPath: fleet.toml}
            - {name: secret, mountPath: /fleet/credentials}
            - {name: secret, mountPath: /fleet/operator}
      volumes:
        - name: config
          configMap: {name: muster}
        - name: secret
          secret: {secretName: muster-operator, defaultMode: 0440}
  # It remembers which groups were formed.
  volumeClaimTemplates:
    - metadata: {name: record}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Options.StorageClass}}
        storageClassName: {{quote .}}
        {{- end}}
        resources:
          requests: {storage: 1Gi}
{{- range $group, $voters := .Groups}}
---
apiVersion: v1
kind: Service
metadata: {name: g{{$group}}, namespace: {{quote $.Namespace}}}
spec:
  clusterIP: None
  # A voter is not ready until its peers have reached it and seated it.
  publishNotReadyAddresses: true
  selector: {app: muster, group: "{{$group}}"}
  ports:
    - {name: client, port: {{$.ClientPort}}}
    - {name: peer, port: {{$.PeerPort}}}
    - {name: gossip, port: {{$.PeerPort}}, protocol: UDP}
    - {name: http, port: {{$.HTTPPort}}}
---
# A drain takes one voter at a time, which leaves room for one failure.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: g{{$group}}, namespace: {{quote $.Namespace}}}
spec:
  minAvailable: 4
  selector:
    matchLabels: {app: muster, group: "{{$group}}"}
{{- range $voters}}
---
apiVersion: v1
kind: Secret
metadata: {name: {{.}}, namespace: {{quote $.Namespace}}}
data:
  ca.pem: {{base64 "credentials/ca.pem"}}
  operators.pem: {{base64 "credentials/operators.pem"}}
  passwords: {{base64 "credentials/passwords"}}
  hints.key: {{base64 "credentials/hints.key"}}
  g{{$group}}.key: {{base64 (printf "credentials/g%d.key" $group)}}
  {{.}}.pem: {{base64 (printf "credentials/%v.pem" .)}}
---
# One StatefulSet for each voter, because the pods of a set share their secrets.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{.}}, namespace: {{quote $.Namespace}}}
spec:
  replicas: 1
  serviceName: g{{$group}}
  # Rolling updates of five separate sets would restart a whole group at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: muster, group: "{{$group}}", slot: "{{.Slot}}"}
  template:
    metadata:
      labels: {app: muster, group: "{{$group}}", slot: "{{.Slot}}"}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {{template "pod-security"}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: muster, group: "{{$group}}"}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: muster, group: "{{$group}}"}
      containers:
        - name: muster
          image: {{quote $.Options.Image}}
          args: [serve, --dir=/fleet, --group={{$group}}, --slot={{.Slot}}, --data=/data/voter, --bind=$(POD_IP)]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: client, containerPort: {{$.ClientPort}}}
            - {name: peer, containerPort: {{$.PeerPort}}}
            - {name: gossip, containerPort: {{$.PeerPort}}, protocol: UDP}
            - {name: http, containerPort: {{$.HTTPPort}}}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 5
            timeoutSeconds: 4
            failureThreshold: 1
          # A refused or latched voter is alive: a restart would not help it.
          livenessProbe:
            httpGet: {path: /livez, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: {cpu: {{quote $.Options.CPU}}, memory: {{quote $.Options.Memory}}}
          securityContext: {{template "container-security"}}
          volumeMounts:
            - {name: config, mountPath: /fleet/fleet.toml, subPath: fleet.toml}
            - {name: config, mountPath: /fleet/routes.pub, subPath: routes.pub}
            - {name: secret, mountPath: /fleet/credentials}
            - {name: data, mountPath: /data}
      volumes:
        - name: config
          configMap: {name: muster}
        - name: secret
          secret: {secretName: {{.}}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Options.StorageClass}}
        storageClassName: {{quote .}}
        {{- end}}
        resources:
          requests: {storage: {{quote $.Options.Storage}}}
{{- end}}
{{- end}}
