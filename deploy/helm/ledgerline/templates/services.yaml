# Gives each pod the name by which the others, and Prometheus, reach it. They must do so before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "ledgerline.selector" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "ledgerline.selector" . | nindent 4 }}
  ports:
    - name: console
      port: {{ include "ledgerline.port" (list . "console") }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-sql
  labels: {{- include "ledgerline.selector" . | nindent 4 }}
spec:
  type: {{ .Values.serviceType }}
  {{- if and .Values.hostRules (has .Values.serviceType (list "LoadBalancer" "NodePort")) }}
  # Otherwise the host rules would see a node's address in place of the client's.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "ledgerline.selector" . | nindent 4 }}
  ports:
    - {name: sql, port: 5432, targetPort: sql}
