{{- $own := dict
  "storage" (required "set storage to the bucket, as in --set storage=s3://bucket/prefix" .Values.storage)
  "listen" "0.0.0.0:7400"
  "memory" (printf "%dMiB" (div (mul .Values.memoryGiB 1024 10) 11))
  "cache_dir" "/cache/files"
  "cache_size" (printf "%dMiB" (div (mul .Values.disk.sizeGiB 1024 9) 10))
  "keyring" "/etc/tidemark/tokens/keyring.toml"
  "token_file" "/etc/tidemark/tokens/node.token"
  "tls_ca" "/etc/tidemark/tls/ca.crt"
  "tls_cert" "/etc/tidemark/tls/tls.crt"
  "tls_key" "/etc/tidemark/tls/tls.key"
  "tls_server_name" .Values.tlsServerName }}
{{- $all := merge (dict "log_format" "json") $own }}
{{- range $name, $value := .Values.settings }}
{{- if hasKey $own (replace "-" "_" $name) }}
{{- fail (printf "settings.%s is the chart's own: use storage, memoryGiB, disk or secrets" $name) }}
{{- end }}
{{- $_ := set $all (replace "-" "_" $name) $value }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  node.toml: |
    {{- range $name, $value := $all }}
    {{ $name }} = {{ toRawJson $value }}
    {{- end }}
