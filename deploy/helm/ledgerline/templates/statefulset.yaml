# A pod is what the cluster file calls a machine: `ledgerline run` supervises the processes that are assigned to it.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "ledgerline.selector" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ include "ledgerline.machines" . }}
  # No pod is ready before a quorum has started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "ledgerline.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "ledgerline.selector" . | nindent 8 }}
    spec:
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      # An IAM role comes with a token of its own.
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 630
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- if .Values.onePodPerNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "ledgerline.selector" . | nindent 18 }}
      {{- end }}
      initContainers:
        - name: prepare
          image: {{ .Values.image }}
          command: [sh, /etc/ledgerline/prepare.sh]
          env: &env
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, value: "$(POD).{{ .Release.Name }}"}
            - {name: LEDGERLINE_LOG, value: "warn,audit=info"}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/ledgerline}
            - {name: config, mountPath: /etc/ledgerline}
            - {name: credentials, mountPath: /credentials}
            - {name: secret, mountPath: /secret}
      containers:
        - name: ledgerline
          image: {{ .Values.image }}
          args:
            - run
            - --file=/etc/ledgerline/cluster.toml
            - --host=$(HOST)
            - --credentials=/credentials
            - --dir=/var/lib/ledgerline/data
            {{- range .Values.options }}
            - {{ quote . }}
            {{- end }}
          env: *env
          {{- with .Values.envFrom }}
          envFrom: {{ toJson . }}
          {{- end }}
          securityContext: *confined
          resources: {{ toJson .Values.resources }}
          ports:
            - name: sql
              containerPort: {{ include "ledgerline.port" (list . "clients") }}
            - name: console
              containerPort: {{ include "ledgerline.port" (list . "console") }}
            - name: balancer
              containerPort: {{ include "ledgerline.port" (list . "balancer") }}
          readinessProbe:
            # A standby's pods must count as ready, or none could be restarted or drained.
            httpGet: {path: "/ready?or-standby", port: balancer}
            periodSeconds: 2
          lifecycle:
            # A ready gateway does not mean that its pod's replicas have caught up. So the next pod to be
            # restarted or drained first waits until they have, for ten minutes at most.
            preStop:
              exec:
                command: [ledgerline, status, --dir=/var/lib/ledgerline/data, --wait=600]
          volumeMounts:
            - {name: data, mountPath: /var/lib/ledgerline}
            - {name: config, mountPath: /etc/ledgerline}
            - {name: credentials, mountPath: /credentials}
            - {name: spill, mountPath: /var/tmp}
            {{- if .Values.backupVolumeClaim }}
            - {name: backups, mountPath: /backups}
            {{- end }}
      volumes:
        - name: config
          configMap:
            name: {{ .Release.Name }}
        - name: secret
          secret:
            secretName: {{ .Values.credentialsSecret | default .Release.Name }}
        - {name: credentials, emptyDir: {medium: Memory}}
        - {name: spill, emptyDir: {}}
        {{- with .Values.backupVolumeClaim }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ . }} }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.disk.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.disk.size }}
