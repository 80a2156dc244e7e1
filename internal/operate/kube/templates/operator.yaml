{{- /* The pod in which an operator's commands run. */}}
---
# A place inside the cluster for "muster form", "status", "replace" and
# "recover", which also serves the fleet page. No voter depends on it.
# operator-1 stands by in another zone, with a folder of its own. It is also
# updated first, so an image that cannot run never reaches operator-0.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: operator, namespace: {{quote .Namespace}}, labels: {app: muster-operator}}
spec:
  replicas: 2
  minReadySeconds: 3
  serviceName: operator # older clusters require a name; the Service need not exist
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {app: muster-operator}
  template:
    metadata:
      labels: {app: muster-operator}
      # Files mounted by subPath are never updated, so a resize must restart this pod.
      annotations: {muster.internal/layout: {{quote .Layout}}}
    spec:
      {{template "pod-basics" .}}
      affinity:
        podAntiAffinity:
          {{- if .Options.LooseZones}}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: {app: muster-operator}}}
          {{- else}}
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: {app: muster-operator}}}
          {{- end}}
      containers:
        - name: muster
          image: {{quote .Options.Image}}
          args: [page]
          env:
            - {name: MUSTER_DIR, value: /fleet}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 2Gi}
          securityContext: {{template "container-security"}}
          volumeMounts:
            - {name: record, mountPath: /fleet}
            - {name: config, mountPath: /fleet/fleet.toml, subPath: fleet.toml}
            - {name: config, mountPath: /fleet/routes.pub, subPath: routes.pub}
            - {name: secret, mountPath: /fleet/credentials}
            - {name: secret, mountPath: /fleet/operator}
            - {name: scratch, mountPath: /var/tmp}
      volumes:
        # A backup that comes on standard input is kept here, on the node's disk, while it is read.
        - name: scratch
          emptyDir: {}
        - name: config
          {{template "config-volume"}}
        - name: secret
          secret: {secretName: muster-operator, defaultMode: 0440}
  # The operator's folder. It remembers which groups were formed and who owns
  # each hash slot. It has no replicas, so back it up.
  volumeClaimTemplates:
    - metadata: {name: record}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Options.OperatorStorageClass}}
        storageClassName: {{quote .}}
        {{- end}}
        resources:
          requests: {storage: {{quote .Options.OperatorStorage}}}
---
# The operator's pod holds the key that signs orders. Nothing needs to connect to
# it: "kubectl exec" and "port-forward" do not use the network.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: muster-operator, namespace: {{quote .Namespace}}}
spec:
  podSelector:
    matchLabels: {app: muster-operator}
  policyTypes: [Ingress]
{{- /* The next template begins its own line. */ -}}
