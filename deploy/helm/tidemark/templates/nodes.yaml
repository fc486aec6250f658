{{- $hasZones := gt (int .Values.zones) 1 }}
{{- if and $hasZones (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 a pod is not told its zone: upgrade, or ignore zones with --set zones=1" }}
{{- end -}}
# A StatefulSet only so that a restarted pod finds its disk cache again. No disk holds durable state.
# A pod that stops is expected back: after you lower `replicas`, its tasks have no standby for up to 10 minutes.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ mul .Values.zones .Values.nodesPerZone }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: {{ .Release.Name }} }
  template:
    metadata:
      labels: { app.kubernetes.io/name: {{ .Release.Name }} }
      annotations:
        # A changed setting restarts the nodes, one at a time.
        checksum/config: {{ include (print .Template.BasePath "/config.yaml") . | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      serviceAccountName: {{ .Release.Name }}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      # Otherwise the service would set variables that start with TIDEMARK_.
      enableServiceLinks: false
      # A drain waits for as long as the others make progress, so allow the time that they need to download
      # a node's files. A kill before that loses no data, but stalls writes for a lease.
      terminationGracePeriodSeconds: 1800
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: {{ .Release.Name }} }
      {{- if $hasZones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ .Values.zones }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: {{ .Release.Name }} }
      {{- end }}
      containers:
        - name: node
          image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
          args:
            - node
            - --config=/etc/tidemark/config/node.toml
            {{- if $hasZones }}
            # Kubernetes 1.35 copies the machine's label to the pod. Without it, the node stops.
            - --zone=$(ZONE)
            {{- end }}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            - name: TIDEMARK_ADVERTISE
              value: $(POD_IP):7400
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            {{- range $name, $value := .Values.env }}
            - { name: {{ $name }}, value: {{ quote $value }} }
            {{- end }}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - { name: grpc, containerPort: 7400 }
            - { name: https, containerPort: 7480 }
          livenessProbe:
            httpGet: { path: /live, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # A node is ready once it has warmed up for its share, so a rollout needs no pause of its own.
          readinessProbe:
            httpGet: { path: /ready, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            # No limit on CPU: a node that is throttled is late with its reads and its lease.
            requests: { cpu: {{ quote .Values.cpu }}, memory: {{ .Values.memoryGiB }}Gi }
            limits: { memory: {{ .Values.memoryGiB }}Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cache, mountPath: /cache }
            - { name: config, mountPath: /etc/tidemark/config }
            - { name: tls, mountPath: /etc/tidemark/tls }
            - { name: tokens, mountPath: /etc/tidemark/tokens }
      volumes:
        - { name: config, configMap: { name: {{ .Release.Name }} } }
        - { name: tls, secret: { secretName: {{ .Values.secrets.tls }} } }
        - { name: tokens, secret: { secretName: {{ .Values.secrets.tokens }} } }
  volumeClaimTemplates:
    - metadata:
        name: cache
      spec:
        storageClassName: {{ required "set disk.storageClass to a class of local NVMe disks" .Values.disk.storageClass }}
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: {{ .Values.disk.sizeGiB }}Gi }
