# UNTESTED: these pass the schemas of Kubernetes 1.32, and have never been applied to a cluster.
# docs/operations.md says what to change, and how to make the two secrets.
apiVersion: v1
kind: ServiceAccount
metadata:
  # Give it the bucket, in your provider's way.
  name: tidemark
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidemark
data:
  node.toml: |
    storage = "s3://CHANGE-ME/tidemark"
    listen = "0.0.0.0:7400"
    memory = "14GiB"
    # The volume is the cache's alone, so it may be filled. Without a volume, say cache_dir = "none".
    cache_dir = "/cache/files"
    cache_size = "450GiB"
    log_format = "json"
    keyring = "/etc/tidemark/tokens/keyring.toml"
    token_file = "/etc/tidemark/tokens/node.token"
    tls_ca = "/etc/tidemark/tls/ca.crt"
    tls_cert = "/etc/tidemark/tls/tls.crt"
    tls_key = "/etc/tidemark/tls/tls.key"
    # Nodes are called by their pods' addresses, and all show one certificate for this name.
    tls_server_name = "tidemark"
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
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tidemark }
---
# A StatefulSet only so that a restarted pod finds its disk cache again. No disk holds durable state.
# A pod that stops is expected back: after you lower `replicas`, its tasks have no standby for up to 10 minutes.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidemark
spec:
  serviceName: tidemark
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: tidemark }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tidemark }
    spec:
      serviceAccountName: tidemark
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
      containers:
        - name: node
          image: tidemark:0.1.0
          args: [node, --config, /etc/tidemark/config/node.toml]
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            - name: TIDEMARK_ADVERTISE
              value: $(POD_IP):7400
            # The bucket's region. For other storage and for credentials, see docs/storage.md.
            - name: AWS_REGION
              value: us-east-1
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
        # Name a storage class of local NVMe disks here.
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 500Gi }
