{{- define "tiller.brokerLabels" -}}
app.kubernetes.io/name: tiller
app.kubernetes.io/instance: {{ .Release.Name }}
app.kubernetes.io/component: broker
{{- end }}

{{- define "tiller.brokerDomain" -}}
{{ .Release.Name }}-brokers.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The comma-separated addresses of the first `count` brokers. */}}
{{- define "tiller.brokerAddresses" -}}
{{- range $index := until (int .count) -}}
{{ if $index }},{{ end }}{{ $.root.Release.Name }}-{{ $index }}.{{ include "tiller.brokerDomain" $.root }}:7400
{{- end }}
{{- end }}

{{/* The --set arguments. Helm nests a dotted name of its own --set, and reads a file's numbers as floats. */}}
{{- define "tiller.settingArguments" -}}
{{- range $name, $value := .settings }}
{{- if kindIs "map" $value }}
{{- include "tiller.settingArguments" (dict "prefix" (print $.prefix $name ".") "settings" $value) }}
{{- else }}
- {{ printf "--set=%s%s=%s" $.prefix $name (toJson $value | trimAll "\"") | quote }}
{{- end }}
{{- end }}
{{- end }}

{{/* What the pods of the brokers and of the jobs have in common. */}}
{{- define "tiller.podSettings" -}}
{{- if eq (empty .Values.security.secretName) (not .Values.security.insecure) }}
{{- fail "set exactly one of security.secretName and security.insecure" }}
{{- end -}}
# A release named tiller would otherwise add TILLER_ variables.
enableServiceLinks: false
automountServiceAccountToken: false
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.security.secretName }}
volumes:
  - name: security
    secret: {secretName: {{ quote . }}, defaultMode: 0440}
{{- end }}
{{- end }}

{{- define "tiller.containerSettings" -}}
image: {{ required "set image to an image built from deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Gives a job's container the root token. */}}
{{- define "tiller.jobCredentials" -}}
{{- with .Values.security.secretName -}}
env:
  - {name: TILLER_TLS_CA, value: /etc/tiller/security/ca.pem}
  - name: TILLER_TOKEN
    valueFrom:
      secretKeyRef: {name: {{ quote . }}, key: root.token}
volumeMounts:
  - {name: security, mountPath: /etc/tiller/security, readOnly: true}
{{- end }}
{{- end }}

{{/* Gives a job's container access to `url`. The brokers share no directory. */}}
{{- define "tiller.backupCredentials" -}}
{{- if not (hasPrefix "s3://" .url) }}
{{- fail "backup.to and backup.restoreFrom must start with s3://" }}
{{- end -}}
envFrom:
  - secretRef: {name: {{ required "set backup.secretName" .secretName | quote }}}
{{- end }}
