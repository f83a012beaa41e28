apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "ledgerline.selector" . | nindent 4 }}
data:
  cluster.toml: | {{- .Values.clusterFile | nindent 4 }}
  new-cluster: {{ .Values.newCluster | quote }}
  {{- with .Values.hostRules }}
  pg_hba.conf: | {{- . | nindent 4 }}
  {{- end }}
  # Runs before Ledgerline does. Only this sees all the machines' keys.
  prepare.sh: |
    set -eu
    umask 077
    for name in authority.pem password metrics-token; do cp "/secret/$name" /credentials; done
    # That volume follows the Secret while the pod runs.
    ln -sf /revocations/revoked.pem /credentials
    [ ! -e /secret/client-authority.pem ] || cp /secret/client-authority.pem /credentials
    cp "/secret/$HOST.pem" /credentials/node.pem
    cp "/secret/$HOST.key" /credentials/node.key
    if [ "$(cat /etc/ledgerline/new-cluster)" = true ] && [ ! -e /var/lib/ledgerline/data/topology ]; then
      # It refuses if the cluster is already running. This pod then joins as any replacement does.
      ledgerline init --file /etc/ledgerline/cluster.toml --host "$HOST" --credentials /credentials \
        --dir /var/lib/ledgerline/data || true
    fi
