# Made from the chart by scripts/kubernetes-manifest. Replace each change-me, and see docs/installing.md.
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tidemark }
---
# Give it the bucket, in your provider's way.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tidemark
  annotations: {}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidemark
data:
  node.toml: |
    cache_dir = "/cache/files"
    cache_size = "460800MiB"
    keyring = "/etc/tidemark/tokens/keyring.toml"
    listen = "0.0.0.0:7400"
    log_format = "json"
    memory = "14894MiB"
    storage = "s3://change-me/tidemark"
    tls_ca = "/etc/tidemark/tls/ca.crt"
    tls_cert = "/etc/tidemark/tls/tls.crt"
    tls_key = "/etc/tidemark/tls/tls.key"
    tls_server_name = "tidemark"
    token_file = "/etc/tidemark/tokens/node.token"
---
# Clients name tidemark:7400, and go on from there to the pods themselves.
apiVersion: v1
kind: Service
metadata:
  name: tidemark
spec:
  clusterIP: None
  # A node that is still warming up can already say where a task lives.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tidemark }
  ports:
    - { name: grpc, port: 7400 }
    - { name: https, port: 7480 }
---
# A StatefulSet only so that a restarted pod finds its disk cache again. No disk holds durable state.
# A pod that stops is expected back: after you lower `replicas`, its tasks have no standby for up to 10 minutes.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidemark
spec:
  serviceName: tidemark
  replicas: 6
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: tidemark }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tidemark }
      annotations:
        # A changed setting restarts the nodes, one at a time.
        checksum/config: "b246a5a48dd8723de299cadfdc30cbd822077a11c1190e6d44ad920db85d32b2"
    spec:
      serviceAccountName: tidemark
      imagePullSecrets: []
      nodeSelector: {}
      tolerations: []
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
                matchLabels: { app.kubernetes.io/name: tidemark }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: tidemark }
      containers:
        - name: node
          image: tidemark:0.1.0
          args:
            - node
            - --config=/etc/tidemark/config/node.toml
            # Kubernetes 1.35 copies the machine's label to the pod. Without it, the node stops.
            - --zone=$(ZONE)
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            - name: TIDEMARK_ADVERTISE
              value: $(POD_IP):7400
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - { name: AWS_REGION, value: "us-east-1" }
          envFrom: []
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
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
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
        - { name: config, configMap: { name: tidemark } }
        - { name: tls, secret: { secretName: tidemark-tls } }
        - { name: tokens, secret: { secretName: tidemark-tokens } }
  volumeClaimTemplates:
    - metadata:
        name: cache
      spec:
        storageClassName: change-me
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 500Gi }
