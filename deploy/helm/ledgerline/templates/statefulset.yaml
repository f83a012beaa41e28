{{- $sets := include "ledgerline.sets" . | fromJson }}
{{- range $name, $set := $sets }}
{{- $group := trimPrefix $.Release.Name $name | trimPrefix "-" }}
{{- $own := mergeOverwrite (deepCopy $.Values) (get $.Values.groups $group | default dict) }}
{{- $selector := include "ledgerline.selector" $ | fromYaml }}
{{- with $group }}
{{- $_ := set $selector "app.kubernetes.io/component" . }}
{{- end }}
{{- with $set.zone }}
{{- $_ := set $own.nodeSelector $own.zoneLabel . }}
{{- end }}
---
# A pod is what the cluster file calls a machine: `ledgerline run` supervises the processes that are assigned to it.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "ledgerline.selector" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $set.replicas }}
  # No pod is ready before a quorum has started.
  podManagementPolicy: Parallel
  {{- if gt (len $sets) 1 }}
  # Each set would roll by itself, and together they would stop several replicas at once.
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels: {{ toJson $selector }}
  template:
    metadata:
      labels: {{ toJson $selector }}
    spec:
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      {{- with $.Values.imagePullSecrets }}
      imagePullSecrets: {{ toJson . }}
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
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      {{- if $.Values.onePodPerNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "ledgerline.selector" $ | nindent 18 }}
      {{- end }}
      initContainers:
        - name: prepare
          image: {{ $.Values.image }}
          command: [sh, /etc/ledgerline/prepare.sh]
          env: &env
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, value: "$(POD).{{ $.Release.Name }}"}
            - {name: LEDGERLINE_LOG, value: "warn,audit=info"}
            {{- range $.Values.env }}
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
            - {name: revocations, mountPath: /revocations}
            - {name: secret, mountPath: /secret}
      containers:
        - name: ledgerline
          image: {{ $.Values.image }}
          args:
            - run
            - --file=/etc/ledgerline/cluster.toml
            - --host=$(HOST)
            - --credentials=/credentials
            - --dir=/var/lib/ledgerline/data
            {{- if $.Values.hostRules }}
            - --host-rules=/etc/ledgerline/pg_hba.conf
            {{- end }}
            {{- range $own.options }}
            - {{ quote . }}
            {{- end }}
          env: *env
          {{- with $.Values.envFrom }}
          envFrom: {{ toJson . }}
          {{- end }}
          securityContext: *confined
          resources: {{ toJson $own.resources }}
          ports:
            - name: console
              containerPort: {{ include "ledgerline.port" (list $ "console") }}
            {{- if $set.hasGateway }}
            # The Service for clients leads only to the pods that have a port of this name.
            - name: sql
              containerPort: {{ include "ledgerline.port" (list $ "clients") }}
            - name: balancer
              containerPort: {{ include "ledgerline.port" (list $ "balancer") }}
          readinessProbe:
            # A standby's pods must count as ready, or none could be restarted or drained.
            httpGet: {path: "/ready?or-standby", port: balancer}
            periodSeconds: 2
            {{- else }}
            - name: switch
              containerPort: {{ sub (include "ledgerline.port" (list $ "first_node")) 1 }}
          readinessProbe:
            httpGet: {path: /health, port: switch}
            periodSeconds: 2
            {{- end }}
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
            - {name: revocations, mountPath: /revocations}
            - {name: spill, mountPath: /var/tmp}
            {{- if $.Values.backupVolumeClaim }}
            - {name: backups, mountPath: /backups}
            {{- end }}
      volumes:
        - name: config
          configMap:
            name: {{ $.Release.Name }}
        - name: secret
          secret:
            secretName: {{ $.Values.credentialsSecret | default $.Release.Name }}
        - name: revocations
          secret:
            secretName: {{ $.Values.credentialsSecret | default $.Release.Name }}
            items: [{key: revoked.pem, path: revoked.pem}]
        - {name: credentials, emptyDir: {medium: Memory}}
        - {name: spill, emptyDir: {}}
        {{- with $.Values.backupVolumeClaim }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ . }} }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.disk.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $own.disk.size }}
{{- end }}
