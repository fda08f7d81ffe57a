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
          args: [cluster, init, --timeout=2m, {{ printf "--bootstrap=%s" $addresses | quote }}, {{ quote $addresses }}]
          {{- with .Values.security.secretName }}
          env:
            - {name: TILLER_TLS_CA, value: /etc/tiller/security/ca.pem}
            - name: TILLER_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ quote . }}, key: root.token}
          volumeMounts:
            - {name: security, mountPath: /etc/tiller/security, readOnly: true}
          {{- end }}
{{- end }}
