# Gives each broker its name. Brokers must reach each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-brokers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tiller.brokerLabels" . | nindent 4 }}
  ports:
    - {name: tiller, port: 7400}
    - {name: web, port: 7401}
---
# The bootstrap address of clients, and the load balancer of the HTTP API.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "tiller.brokerLabels" . | nindent 4 }}
  ports:
    - {name: tiller, port: 7400}
    - {name: web, port: 7401}
