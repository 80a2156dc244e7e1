{{- if .Options.BackupSchedule}}
---
# Each backup has a folder that is named after its pod.
apiVersion: batch/v1
kind: CronJob
metadata: {name: backup, namespace: {{quote .Namespace}}, labels: {app: muster-backup}}
spec:
  schedule: {{quote .Options.BackupSchedule}}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      # A job that hangs, as on a node that is lost, must not hold up the later ones.
      activeDeadlineSeconds: 21600
      template:
        metadata:
          labels: {app: muster-backup}
        spec:
          restartPolicy: Never
          {{nested "pod-basics" .}}
          containers:
            - name: muster
              image: {{quote .Options.Image}}
              args:
                - backup
                - --dir=/fleet
                - --to=/backups/$(POD_NAME)
                - --keep={{.Options.BackupKeep}}
                {{- range .Options.BackupRecipients}}
                - {{quote (print "--recipient=" .)}}
                {{- else}}
                - --unencrypted
                {{- end}}
              env:
                - name: POD_NAME
                  valueFrom: {fieldRef: {fieldPath: metadata.name}}
              resources:
                requests: {cpu: 500m, memory: 256Mi}
                limits: {memory: 1Gi}
              securityContext: {{template "container-security"}}
              volumeMounts:
                - {name: folder, mountPath: /fleet}
                - {name: config, mountPath: /fleet/fleet.toml, subPath: fleet.toml}
                - {name: config, mountPath: /fleet/routes.pub, subPath: routes.pub}
                - {name: secret, mountPath: /fleet/credentials}
                - {name: secret, mountPath: /fleet/operator}
                - {name: backups, mountPath: /backups}
          volumes:
            - name: folder
              emptyDir: {}
            - name: config
              {{template "config-volume"}}
            - name: secret
              secret: {secretName: muster-operator, defaultMode: 0440}
            - name: backups
              persistentVolumeClaim: {claimName: {{quote .Options.BackupClaim}}}
{{- end -}}
