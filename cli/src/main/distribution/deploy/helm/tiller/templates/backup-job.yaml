{{- /* `helm upgrade --reuse-values` from an earlier chart has no backup values. */}}
{{- if (.Values.backup).to }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-backup
spec:
  schedule: {{ required "set backup.schedule" .Values.backup.schedule | quote }}
  # A second backup would cancel the first.
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        spec:
          {{- include "tiller.podSettings" . | nindent 10 }}
          restartPolicy: Never
          containers:
            - name: backup
              {{- include "tiller.containerSettings" . | nindent 14 }}
              command:
                - tiller
                - backup
                - create
                - --bootstrap={{ include "tiller.brokerAddresses" (dict "root" . "count" (min .Values.brokerCount 3)) }}
                - {{ print "--to=" .Values.backup.to | quote }}
                {{- with .Values.backup.maxRate }}
                - {{ print "--max-rate=" (toJson . | trimAll "\"") | quote }}
                {{- end }}
              {{- include "tiller.backupCredentials" (dict "url" .Values.backup.to "secretName" .Values.backup.secretName) | nindent 14 }}
              {{- include "tiller.jobCredentials" . | nindent 14 }}
{{- end }}
