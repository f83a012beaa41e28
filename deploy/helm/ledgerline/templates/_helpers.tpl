{{- define "ledgerline.selector" -}}
app.kubernetes.io/name: ledgerline
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/*
The StatefulSets that the cluster file asks for, as JSON. The host NAME-N.RELEASE is pod N of the set NAME.
Pods of one set are alike, so they must agree on their zone and on having a gateway.
*/}}
{{- define "ledgerline.sets" -}}
{{- $machines := regexFindAll "(?m)^ *\\{ host = .*$" .Values.clusterFile -1 }}
{{- if lt (len $machines) 3 }}
{{- fail "give a cluster file of three machines or more, by --set-file clusterFile=cluster.toml" }}
{{- end }}
{{- $sets := dict }}
{{- range $line := $machines }}
{{- $host := regexFind "host = \"[^\"]*" $line | trimPrefix "host = \"" }}
{{- $zone := regexFind "zone = \"[^\"]*" $line | trimPrefix "zone = \"" }}
{{- $hasGateway := regexMatch "gateway = [1-9]" $line }}
{{- if not (regexMatch (printf "^%[1]s(-[a-z0-9-]+)?-[0-9]+\\.%[1]s$" (regexQuoteMeta $.Release.Name)) $host) }}
{{- fail (printf "the host %s must be called %[2]s-N.%[2]s or %[2]s-GROUP-N.%[2]s" $host $.Release.Name) }}
{{- end }}
{{- $name := regexReplaceAll "-[0-9]+\\..*$" $host "" }}
{{- $set := get $sets $name | default (dict "replicas" 0 "zone" $zone "hasGateway" $hasGateway) }}
{{- if ne $host (printf "%s-%d.%s" $name (int $set.replicas) $.Release.Name) }}
{{- fail (printf "the hosts of %s must be numbered from 0, in order, and %s is not" $name $host) }}
{{- end }}
{{- if or (ne $zone $set.zone) (ne $hasGateway $set.hasGateway) }}
{{- fail (printf "%s differs from %s-0 in its zone or in having a gateway, so it needs a group of its own" $host $name) }}
{{- end }}
{{- $_ := set $sets $name (set $set "replicas" (add1 $set.replicas)) }}
{{- end }}
{{- range $group, $_ := .Values.groups }}
{{- if not (hasKey $sets (printf "%s-%s" $.Release.Name $group)) }}
{{- fail (printf "the cluster file has no host of the group %s" $group) }}
{{- end }}
{{- end }}
{{- toJson $sets }}
{{- end }}

{{/* Takes the root context and the name of a port in the cluster file. */}}
{{- define "ledgerline.port" -}}
{{- regexFind (printf "%s = [0-9]+" (last .)) (first .).Values.clusterFile | splitList " " | last }}
{{- end }}
