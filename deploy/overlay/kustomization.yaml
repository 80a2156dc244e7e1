# An example of changing the manifests in ways that "muster manifests" has no flag for:
#
#   muster manifests --dir fleet --image IMAGE --witness-nodes muster=witness --witness-storage-class CLASS --secrets omit > deploy/overlay/muster.yaml
#   muster manifests --dir fleet --image IMAGE --secrets only | kubectl apply -f -
#   kubectl apply -k deploy/overlay
#
# Do not change names or the namespace: they are in fleet.toml and in the certificates.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [muster.yaml]
patches:
  # This selects every voter. The operator's pod has app=muster-operator.
  - target: {kind: StatefulSet, labelSelector: app=muster}
    patch: |-
      - {op: add, path: /spec/template/spec/containers/0/args/-, value: --log-format=json}
      - {op: add, path: /spec/template/metadata/labels/team, value: packet-core}
  # For a restore in the operator's pod, with --identity /identity/backup.key. Delete the Secret afterwards:
  #   kubectl -n NAMESPACE create secret generic backup-identity --from-file backup.key
  - target: {kind: StatefulSet, labelSelector: app=muster-operator}
    patch: |-
      - {op: add, path: /spec/template/spec/containers/0/volumeMounts/-, value: {name: identity, mountPath: /identity}}
      - {op: add, path: /spec/template/spec/volumes/-, value: {name: identity, secret: {secretName: backup-identity, optional: true}}}
