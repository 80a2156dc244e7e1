{{- range $group, $voters := .Groups}}
---
apiVersion: v1
kind: Service
metadata: {name: g{{$group}}, namespace: {{quote $.Namespace}}, labels: {app: muster, group: "{{$group}}"}}
spec:
  # It only gives the pods their names. Each has ports of its own, in fleet.toml.
  clusterIP: None
  # A voter is not ready until its peers have reached it and seated it.
  publishNotReadyAddresses: true
  selector: {app: muster, group: "{{$group}}"}
---
# A drain takes one voter at a time, which leaves room for one failure.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: g{{$group}}, namespace: {{quote $.Namespace}}, labels: {app: muster, group: "{{$group}}"}}
spec:
  minAvailable: 4
  selector:
    matchLabels: {app: muster, group: "{{$group}}"}
{{- range $voters}}
---
# One StatefulSet for each voter, because the pods of a set share their secrets.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{.}}, namespace: {{quote $.Namespace}}, labels: {app: muster, group: "{{$group}}"}}
spec:
  replicas: 1
  serviceName: g{{$group}}
  # Rolling updates of five separate sets would restart a whole group at once.
  updateStrategy: {type: OnDelete}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {app: muster, group: "{{$group}}", slot: "{{.Slot}}"}
  template:
    metadata:
      labels: {app: muster, group: "{{$group}}", slot: "{{.Slot}}"}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "{{.HTTPPort}}", prometheus.io/scheme: {{if $.TLS}}https{{else}}http{{end}}}
    spec:
      {{- if not $.Options.PodNetwork}}
      # The pod's IP is its node's. The node outlives the pod and then refuses its
      # ports, which is how a group learns, with no operator, that the voter is gone.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end}}
      {{template "pod-basics" $}}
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
        {{- if not $.Options.LooseZones}}
        # No zone may have three. With fewer zones than minDomains, maxSkew is simply the most in one zone.
        - maxSkew: 2
          minDomains: 6
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: muster, group: "{{$group}}"}
        {{- end}}
      containers:
        - name: muster
          image: {{quote $.Options.Image}}
          args: [serve, --dir=/fleet, --group={{$group}}, --slot={{.Slot}}, --data=/data/voter, --bind=$(POD_IP)]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: MUSTER_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          ports:
            - {name: client, containerPort: {{.ClientPort}}}
            - {name: peer, containerPort: {{.PeerPort}}}
            - {name: gossip, containerPort: {{.PeerPort}}, protocol: UDP}
            - {name: http, containerPort: {{.HTTPPort}}}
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
          # The CPU has no limit, since a throttled leader stalls its whole group.
          resources:
            requests: {cpu: {{quote $.Options.CPU}}, memory: {{quote $.Options.Memory}}}
            limits: {memory: {{quote $.Options.Memory}}}
          securityContext: {{template "container-security"}}
          volumeMounts:
            - {name: config, mountPath: /fleet}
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
{{- end -}}
