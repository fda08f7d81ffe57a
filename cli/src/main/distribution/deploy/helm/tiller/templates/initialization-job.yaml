{{- /* Not a hook: `helm install --wait` runs hooks after the brokers are ready, which needs this job. */}}
{{- if .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
spec:
  backoffLimit: 30
  template:
    spec:
      {{- include "tiller.podSettings" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "tiller.containerSettings" . | nindent 10 }}
          {{- $addresses := include "tiller.brokerAddresses" (dict "root" . "count" .Values.brokerCount) }}
          {{- if (.Values.backup).restoreFrom }}
          command:
            - tiller
            - cluster
            - init
            - --timeout=2m
            - --bootstrap={{ $addresses }}
            - {{ print "--restore-from=" .Values.backup.restoreFrom | quote }}
            {{- with .Values.backup.restoreBackupId }}
            - {{ print "--backup-id=" . | quote }}
            {{- end }}
            {{- if eq (int .Values.brokerCount) 1 }}
            - --replicas=1
            {{- end }}
            - {{ $addresses }}
          {{- include "tiller.backupCredentials" (dict "url" .Values.backup.restoreFrom "secretName" .Values.backup.secretName) | nindent 10 }}
          {{- else }}
          # Retained volumes can hold a cluster that was formed with another brokerCount.
          command:
            - sh
            - -c
            - |
              export TILLER_BOOTSTRAP={{ $addresses }}
              output=$(tiller cluster init --timeout=2m "$TILLER_BOOTSTRAP" 2>&1)
              exit_code=$?
              echo "$output"
              case $output in
                *CONFLICT*"already belongs to cluster"*) exec tiller cluster status --timeout=2m ;;
              esac
              exit $exit_code
          {{- end }}
          {{- include "tiller.jobCredentials" . | nindent 10 }}
{{- end }}
