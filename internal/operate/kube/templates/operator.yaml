{{- /* The pod in which an operator's commands run. */}}
---
# A place inside the cluster for "muster form", "status", "replace" and
# "recover", which also serves the fleet page. It holds no state, and no voter depends on it.
# operator-1 is in another zone, for the minute that operator-0 takes to leave a dead
# node. It is also updated first, so an image that cannot run never reaches operator-0.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: operator, namespace: {{quote .Namespace}}, labels: {app: muster-operator}}
spec:
  replicas: 2
  minReadySeconds: 3
  serviceName: operator # older clusters require a name; the Service need not exist
  podManagementPolicy: Parallel # so that neither pod waits for the other
  selector:
    matchLabels: {app: muster-operator}
  template:
    metadata:
      labels: {app: muster-operator}
      # Files mounted by subPath are never updated, so any change to them must restart this pod.
      annotations: {muster.internal/config: {{quote .ConfigDigest}}}
    spec:
      {{template "pod-basics" .}}
        {{template "leaves-a-dead-node"}}
      # With any grace, an evicted pod would keep its name until its dead node had confirmed that it was gone.
      terminationGracePeriodSeconds: 0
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
            - {name: MUSTER_RESUME_REPAIRS, value: "true"}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 2Gi}
          securityContext: {{template "container-security"}}
          volumeMounts:
            - {name: folder, mountPath: /fleet}
            - {name: sites, mountPath: /fleet/cluster}
            - {name: config, mountPath: /fleet/fleet.toml, subPath: fleet.toml}
            - {name: config, mountPath: /fleet/routes.pub, subPath: routes.pub}
            - {name: secret, mountPath: /fleet/credentials}
            - {name: secret, mountPath: /fleet/operator}
            - {name: scratch, mountPath: /var/tmp}
      volumes:
        - name: folder
          emptyDir: {}
        - name: sites
          configMap: {name: muster-sites, optional: true}
        # A backup that comes on standard input is kept here, on the node's disk, while it is read.
        - name: scratch
          emptyDir: {}
        - name: config
          {{template "config-volume"}}
        - name: secret
          secret: {secretName: muster-operator, defaultMode: 0440}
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
