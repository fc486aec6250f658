# The config.yaml of the example's cluster. FlinkCluster fills in what is in braces.

# Tidemark. Each job names its backend.
tidemark.nodes: "{nodes}"
tidemark.job: example
tidemark.memory: "{memory}"
taskmanager.memory.task.off-heap.size: "{memory}"

# RocksDB and ForSt. Managed memory is split among all slots, used or not, so it is not used.
execution.checkpointing.incremental: true
state.backend.rocksdb.memory.managed: false
state.backend.rocksdb.memory.fixed-per-tm: "{peers-memory}"
state.backend.rocksdb.thread.num: 4
state.backend.rocksdb.use-bloom-filter: true
state.backend.rocksdb.compression.per.level: LZ4_COMPRESSION
state.backend.rocksdb.checkpoint.transfer.thread.num: 16
state.backend.forst.memory.managed: false
state.backend.forst.memory.fixed-per-tm: "{peers-memory}"
state.backend.forst.thread.num: 4
state.backend.forst.use-bloom-filter: true
state.backend.forst.compression.per.level: LZ4_COMPRESSION
state.backend.forst.cache.size-based-limit: 100g

# Everything listens on loopback.
jobmanager.rpc.address: 127.0.0.1
jobmanager.bind-host: 127.0.0.1
taskmanager.host: 127.0.0.1
taskmanager.bind-host: 127.0.0.1
rest.address: 127.0.0.1
rest.bind-address: 127.0.0.1
rest.port: "{rest-port}"
web.checkpoints.history: 1000
web.refresh-interval: 200ms

# Checkpoints go to the stand-in, and nothing asks a cloud for credentials.
execution.checkpointing.num-retained: 2
s3.endpoint: "http://{s3}"
s3.endpoint.region: us-east-1
s3.path.style.access: true
s3.access-key: dummy
s3.secret-key: dummy
s3.aws.credentials.provider: org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider
s3.buffer.dir: "{dir}/uploads"
s3.directory.marker.retention: keep
s3.use-instance-credentials: false
s3.staging-directory: "{dir}/uploads"
security.delegation.tokens.enabled: false

# What Flink's start scripts would work out.
taskmanager.numberOfTaskSlots: "{slots}"
taskmanager.load-balance.mode: SLOTS
taskmanager.cpu.cores: "{slots}"
taskmanager.memory.task.heap.size: 384m
taskmanager.memory.framework.heap.size: 128m
taskmanager.memory.framework.off-heap.size: 128m
taskmanager.memory.managed.size: 192m
taskmanager.memory.network.min: 64m
taskmanager.memory.network.max: 64m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 192m
taskmanager.memory.jvm-overhead.max: 192m

# Jobs outlive any process, and restart or rescale without delay.
high-availability.type: zookeeper
high-availability.storageDir: "file://{dir}/ha"
high-availability.zookeeper.quorum: "127.0.0.1:{zookeeper-port}"
high-availability.zookeeper.client.session-timeout: "{timeout}"
high-availability.zookeeper.client.tolerate-suspended-connections: true
heartbeat.interval: 1s
# ForSt's tasks often miss the first interrupt, and the next would come after 30 s.
task.cancellation.interval: 200ms
heartbeat.timeout: "{timeout}"
cluster.registration.error-delay: 500ms
restart-strategy.type: fixed-delay
restart-strategy.fixed-delay.attempts: 200
restart-strategy.fixed-delay.delay: 500ms
jobmanager.scheduler: adaptive
jobmanager.adaptive-scheduler.prefer-minimal-taskmanagers: false
jobmanager.adaptive-scheduler.executing.cooldown-after-rescaling: 0s
jobmanager.adaptive-scheduler.executing.resource-stabilization-timeout: 2s
jobmanager.adaptive-scheduler.submission.resource-stabilization-timeout: 2s
jobmanager.adaptive-scheduler.rescale-trigger.max-delay: 0s

# The same, as Flink 1.20 names it.
jobmanager.adaptive-scheduler.scaling-interval.min: 0s
jobmanager.adaptive-scheduler.resource-stabilization-timeout: 2s
jobmanager.adaptive-scheduler.max-delay-for-scale-trigger: 0s
