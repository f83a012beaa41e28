{{- define "ledgerline.selector" -}}
app.kubernetes.io/name: ledgerline
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* The number of machines in the cluster file, which is checked on the way. */}}
{{- define "ledgerline.machines" -}}
{{- $machines := regexFindAll "(?m)^ *\\{ host = .*$" .Values.clusterFile -1 }}
{{- if lt (len $machines) 3 }}
{{- fail "give a cluster file of three machines or more, by --set-file clusterFile=cluster.toml" }}
{{- end }}
{{- range $index, $line := $machines }}
{{- $host := printf "%s-%d.%s" $.Release.Name $index $.Release.Name }}
{{- if not (and (contains (quote $host) $line) (contains "gateway = 1" $line)) }}
{{- fail (printf "machine %d of the cluster file must have the host %s, and a gateway" $index $host) }}
{{- end }}
{{- end }}
{{- len $machines }}
{{- end }}

{{/* Takes the root context and the name of a port in the cluster file. */}}
{{- define "ledgerline.port" -}}
{{- regexFind (printf "%s = [0-9]+" (last .)) (first .).Values.clusterFile | splitList " " | last }}
{{- end }}
