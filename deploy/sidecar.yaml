# A program with a proxy beside it. See docs/start/proxy.md. No cluster has run this, but a test runs its command line.
#
#   muster user add rtpengine --role write --prefix rtp: >user-password
#   kubectl create secret generic rtpengine-muster --from-file user-password --from-file fleet/credentials/ca.pem
apiVersion: v1
kind: Pod
metadata:
  name: rtpengine
spec:
  terminationGracePeriodSeconds: 90
  initContainers:
    # With this restart policy (Kubernetes 1.29) it starts before the program, and stops after it.
    - name: muster-proxy
      restartPolicy: Always
      image: REGISTRY/muster
      args:
        - proxy
        # A few voters, of any groups.
        - --addr=db1:7000,db2:7000,db3:7000
        - --authority=/muster/ca.pem
        - --user=rtpengine
        - --user-password-file=/muster/user-password
        - "--db=1=rtp:"
        # rtpengine starts without any call whose read times out. See docs/start/rtpengine.md.
        # Only this pod's containers can reach its loopback. With hostNetwork, use --password-file.
        - --listen=127.0.0.1:6379
        - --no-password
        - --http=:9379
      ports:
        - {name: metrics, containerPort: 9379}
      startupProbe:
        httpGet: {path: /livez, port: 9379}
        periodSeconds: 1
        failureThreshold: 60
      resources:
        requests: {cpu: 250m, memory: 128Mi}
        limits: {memory: 1Gi}
      securityContext:
        runAsNonRoot: true
        readOnlyRootFilesystem: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
        seccompProfile: {type: RuntimeDefault}
      volumeMounts:
        - {name: muster, mountPath: /muster, readOnly: true}
  containers:
    - name: rtpengine
      image: REGISTRY/rtpengine
      args: [--foreground, --redis=127.0.0.1:6379/1]
  volumes:
    - name: muster
      secret: {secretName: rtpengine-muster}
