{{- if eq (int .Values.brokerCount) 2 }}
{{- fail "brokerCount must be 1, or at least 3" }}
{{- end }}
{{- $secured := not .Values.security.insecure }}
{{- $scheme := ternary "HTTPS" "HTTP" $secured }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}-brokers
  replicas: {{ .Values.brokerCount }}
  # No broker is ready until others run. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tiller.brokerLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tiller.brokerLabels" . | nindent 8 }}
    spec:
      {{- include "tiller.podSettings" . | nindent 6 }}
      terminationGracePeriodSeconds: {{ .Values.stopTimeoutSeconds }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tiller.brokerLabels" . | nindent 18 }}
      {{- if .Values.zones }}
      {{- if semverCompare "<1.35-0" .Capabilities.KubeVersion.Version }}
      {{- fail "zones needs Kubernetes 1.35 or later, which copies a node's zone to its pods; set zones=false" }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "tiller.brokerLabels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: broker
          {{- include "tiller.containerSettings" . | nindent 10 }}
          args:
            - broker
            - run
            - --data-dir=/var/lib/tiller/data
            - --listen=0.0.0.0:7400
            - --advertise=$(BROKER_HOST):7400
            - --seeds={{ include "tiller.brokerAddresses" (dict "root" . "count" (min 3 .Values.brokerCount)) }}
            - {{ ternary "--security-dir=/etc/tiller/security" "--insecure" $secured }}
            {{- include "tiller.settingArguments" (dict "prefix" "" "settings" .Values.settings) | indent 12 }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: BROKER_HOST
              value: $(POD_NAME).{{ include "tiller.brokerDomain" . }}
            {{- if .Values.zones }}
            - name: TILLER_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            {{- end }}
          ports:
            - {name: tiller, containerPort: 7400}
            - {name: web, containerPort: 7401}
          resources: {{ toJson .Values.resources }}
          startupProbe:
            httpGet: {path: /healthz, port: web, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 1800
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: {path: /healthz, port: web, scheme: {{ $scheme }}}
            timeoutSeconds: 10
            failureThreshold: 12
            # A hung broker never answers the stop hook.
            terminationGracePeriodSeconds: 30
          readinessProbe:
            httpGet: {path: /readyz, port: web, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
          {{- /* A single broker is never safe to stop, also after brokerCount was raised. */}}
          {{- if ge (int .Values.brokerCount) 3 }}
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - >-
                    until [ -e /tmp/stop-now ] ||
                    curl --silent --write-out ' status=%{http_code}' --max-time 10{{ if $secured }} --cacert /etc/tiller/security/ca.pem{{ end }}
                    "{{ lower $scheme }}://$BROKER_HOST:7401/safe-to-stop" |
                    grep -qE 'status=200$|the cluster has one replica per shard'; do sleep 1; done
          {{- end }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tiller}
            {{- if $secured }}
            - {name: security, mountPath: /etc/tiller/security, readOnly: true}
            {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size }}}
