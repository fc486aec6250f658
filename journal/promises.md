# Every promise, and its latest verdict

Everything that the brief and the documents promise, one line each. [guarantees.md](../docs/guarantees.md) explains them, and names the tests
that guard them. Numbers are stable: a new promise goes at the end, and none leaves. A limit is removed once its bug is fixed. A limit
does not make a promise of the brief hold.

After [the latest check](check-of-the-migration.md), 259 of the 293 have held: 48 on `00d922a1`, and the others on the earlier commit that their line names.
That check renewed only the lines that its runs reached. The others, and their words, are from before format 4, so a broken one may since have been mended.
24 are broken: P9, P23, P43, P47, P65, P78, P83, P88, P103, P115, P120, P121, P122, P126, P130, P133, P134, P145, P155, P164, P189, P247, P254, P255.
5 were not checked: P11, P13, P269, P283, P290. 5 are retired, since their subjects have gone: P91, P172, P197, P198, P200.

**Some promise less than in release 0.1.0.** P1, P121 and P140 are now for exactly-once, and P189 has what is left for `at_least_once`. P135, P160 and P177 no longer keep
a store with logging off, and stop the job instead. P47, P65 and P138 have a further limit. P1, P121, P138 and P140 were broken, and hold only by the new words: what the product does in those cases has not changed.
P48 has lost the fallback to gRPC, P187 its limit on a new standby, and P75 all nodes without a `--cache-dir`. P203 was broken, and holds only by its new limit. P86 allows more series, and P64 has a further limit.

A promise is *broken* if a run or one of the [known issues](../docs/known-issues.md) breaks it, or if the documents admit an exception that it lacks. Its line says how.
*Held* means that the runs below reached the promise and found no violation. They were small, and a note says if they reached only a part.
*Not checked* means by these runs, in its present words: most of those have a test. The commit is the newest on which the promise was checked.

| checked by | what that is |
| --- | --- |
| chaos, the audit | [The project's own checks](../lab/README.md#who-checks) of Rust clients and of a Kafka Streams job. |
| histories | An outside recorder, written from the documents alone. It records what Rust clients send and get back under faults, and compares that with the log. Snapshots are compared with a model that their owner keeps. |
| cases | That recorder's directed checks on real processes, most with no load. Some have a real broker, and a Streams job or a Rust job that was written from the guide. |
| the comparison | The project's DSL job, which moves between RocksDB and Tidemark under faults. Its output is [compared with RocksDB's](audit.md#the-comparison-with-rocksdb). |
| Kafka chaos | The project's Rust job on three real brokers, under faults. |
| Java tests | The project's tests on real nodes and a real broker. They are weaker evidence, since their job is no process of its own. |
| the simulation | [The project's own](simulation.md), on fresh seeds. Its nodes are no processes. |
| sequences | A Streams job that was written from the guide, on a real broker. Each input is its key's next number, and four stores must hold what came before. So it sees a lost row, and input that is skipped or repeated. |
| emissions | A Streams job that emits hopping windows, sliding windows and sessions on close. Its output must equal, in order, that of an undisturbed job on RocksDB. A second process compares `TidemarkReader` with its changelogs. |
| Flink's audit | `scripts/flink-example audit`, on real Flink processes and nodes. |
| upgrades | An earlier version's chaos as the job, while its nodes are replaced one at a time, killed and paused. |

Among the sources, `brief` is the customer's brief, `api` the Rust client's reference, and `proto` is `tidemark.proto`. The others are
`README.md`, `ARCHITECTURE.md` and `docs/NAME.md`, with the section.

**All promises assume** (guarantees: What every promise assumes): the log has Kafka's transactional meaning, and keeps all records above the durable offset. Object storage keeps
what it confirmed, is strongly consistent, and applies conditional puts atomically; it may be slow or down, lose answers, or apply a put late. Processes stop, pause and restart, but do not lie.
A disk cache may come back old, corrupt or full. Wall clocks may say anything. Nobody hostile has the bucket, a node's machine or the job's write token.

## A. The brief

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P1 | An update is saved once its changelog transaction commits. It is never lost, even if every node crashes and loses its disk. A Streams job has transactions with `exactly_once_v2`. | brief; guarantees: 1 | After an error from `commit` it may or may not be in the log. | held | histories | `00d922a1` |
| P2 | The store always holds an exact prefix of the committed records, up to an offset that it reports: no gap. | brief; guarantees: 2 | The prefix may end inside a committed transaction while an owner replays. | held | histories | `00d922a1` |
| P3 | The store never holds an aborted record, and no read ever shows one to anybody but its own open transaction. | brief; guarantees: 2 | | held | histories | `00d922a1` |
| P4 | A segment that does not start at the reported offset is refused, and changes nothing. | brief; protocol: rule 4 | | held | histories | `00d922a1` |
| P5 | A task reads its own writes, committed or not, on top of all that was committed before its open. | brief; guarantees: 3 | | held | histories | `00d922a1` |
| P6 | A reader that names an offset sees state at least that fresh, or it waits. | brief; guarantees: 3 | One that names none may see state go back to the durable offset. | held | histories | `00d922a1` |
| P7 | A flush (segment) from a superseded owner is rejected, never applied. | brief; guarantees: 4 | Between the log's fence and the new open, committed records of the old owner may still be taken. No monotonic clock runs a sixth faster than another. | held | histories | `00d922a1` |
| P8 | When object storage is slow or down, writes are delayed or pushed back, never silently dropped. | brief; guarantees: 5 | | held | histories, chaos, the audit | `c1b0c904` |
| P9 | Any task moves to any worker in seconds, whatever its size, with no state copied. The README says "about a second". | brief; README; guarantees: What is measured | guarantees.md calls it measured, not promised. | **broken** | histories, cases, emissions. No run failed, but a Streams task that emits on close still scans its store after each move, while it has windows from an import, a rebuild, a clone or 0.1.0 | `2531ec0b` |
| P10 | Must not happen: in a rebalance of 600 tasks, a paused old owner wakes 30 s later and flushes a stale segment over the new owner's writes. | brief | | held | histories. One run, with 600 small tasks | `0691778f` |
| P11 | Must not happen: compaction falls behind at 1.5 million updates a second, reads touch dozens of runs, and latency passes 10 ms. | brief | guarantees: "nodes that were short of CPU before get slow"; README: read p99 of 15 ms or more at the full rate. | not checked | It needs the full rate on machines of its own. The bound on runs held (P76). The latency was missed when [last measured](../docs/performance.md) | |
| P12 | Must not happen: a node fails over with a cold cache, thousands of tasks miss on every read, and storage gets 50,000 GETs a second. | brief | guarantees: the GETs are bounded, but tasks have waited for minutes after a second fault. | held | cases. Only the budget, on one node. Not at full size | `0691778f` |
| P13 | It carries 600 tasks on 150 workers, 20 TB, 1.5 million updates a second, with point and range reads on every record. | brief; sizing | Measured on 32 GB only. | not checked | One machine cannot carry it, and it has never run at 20 TB | |
| P14 | Nodes are stateless: killing, pausing, cutting off, wiping or replacing anything costs time, never a right answer. | brief; guarantees: top; operations: top | | held | histories | `00d922a1` |

## B. Saved and durable

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P15 | The log holds exactly the writes of each confirmed commit, at the offsets confirmed. | guarantees: 1 | | held | histories | `00d922a1` |
| P16 | An open finds every commit that was confirmed before it, and the last one's input position. | guarantees: 1; api: `Task::position` | | held | histories | `00d922a1` |
| P17 | A commit whose outcome nobody heard is there whole or not at all, and the next open's position tells which. | guarantees: 1, 2 | | held | histories | `00d922a1` |
| P18 | A durable offset never falls. | guarantees: 1; proto: `Description` | Unless the store is dropped, or an older manifest is restored. | held | histories | `00d922a1` |
| P19 | The log may be trimmed up to the durable offset, and nothing is lost. | guarantees: assumptions | It cannot then be rebuilt after a drop or corruption. Before a manifest is copied back by hand, no trim may have begun past its offset. | held | histories | `00d922a1` |
| P20 | If the log has lost records that the store lacks, the open stops with `Corrupt`, and never skips. | guarantees: assumptions; protocol: Opening | | held | cases | `04057e78` |
| P21 | An open is durable before it is answered: it flushes what is applied, and the epoch survives a crash. | protocol: rule 1 | | held | histories, chaos. As far as it shows: no epoch or durable offset fell | `c1b0c904` |
| P22 | Once `Task::flush` returns, all that is committed is durable, and the next owner replays nothing. | api: `Task::flush` | | held | histories | `00d922a1` |
| P23 | With owners idle and asking for nothing, each durable offset reaches the end of its log, also after all nodes were wiped. | guarantees: 5, Recovery 2 and 4 | Once faults stop. | **broken** | histories, chaos, cases. No run failed, but after a rebuild or a restore, an idle owner's last commit can wait for its next open, as in P155 | `2531ec0b` |
| P24 | A partition is flushed once `--flush-size` is unflushed, or at most `--flush-age` after a write. | configuration: settings; concepts: A write | While storage answers. | held | cases | `e90e5e7e` |
| P25 | A task goes on until its tail is full, and then its commits block. They go on by themselves when storage is back. | guarantees: 5; operations: TidemarkFullTails | | held | cases | `04057e78` |
| P26 | No data depends on a spill. If the disk loses one, the primary steps down and the owner sends its tail again. | caches: Spills; protocol: Writing | External reads of it fail as unavailable meanwhile. | held | histories | `e90e5e7e` |
| P27 | Dropping a `Task`, or any call before it completes, loses nothing committed. A dropped commit has either not begun or goes on. | api: `Task` | | held | histories | `c1b0c904` |

## C. Right answers

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P28 | Ranges and scans have the right rows, order and length: forward and reverse, with any bounds and limit, within and across prefixes. | guarantees: 3; README: A job in Rust | | held | histories | `00d922a1` |
| P29 | `read`, `read_batch` and `read_some` give what single reads would. `read_some` answers at least one query, each as of the call that gave it. | api: `Task`, `ReadBatch` | | held | histories | `00d922a1` |
| P30 | Prefetch changes how fast answers come, never the answers. Later reads see writes made in between. | api: `Task::prefetch` | | held | histories | `00d922a1` |
| P31 | A prefix, whether declared, escaped or guessed, changes no answer. | api: `Prefix`; guarantees: What else | | held | histories | `00d922a1` |
| P32 | The task's cache (known ranges) and the file bounds change no answer, whatever `cache_bytes` and `tail_bytes` are. | caches: What a task knows; protocol: Writing | | held | histories, cases | `c1b0c904` |
| P33 | A node's cached rows, hot sets and prefills change no answer. A corrupt, missing or old hot set costs only a cold start. | guarantees: What else; caches: The hot set | | held | histories, chaos. The histories are known to miss a mutant of the hot set | `c1b0c904` |
| P34 | A cache disk that is old, corrupt, full or gone changes no answer. Its folder may be deleted at any time. | guarantees: What else; configuration: The disk cache | | held | histories, chaos | `c1b0c904` |
| P35 | A row expires exactly when stream time says, the open transaction's included. Its age counts from the stream time of its writing. | guarantees: 2, 3; protocol: Reading | | held | histories | `00d922a1` |
| P36 | `abort` discards the open transaction, for every kind of read, and takes back its stream time. | api: `Task::abort`; guarantees: 2 | | held | histories | `00d922a1` |
| P37 | A superseded owner's read gives its own view or an error, never the new owner's rows. | guarantees: 3 | | held | histories | `00d922a1` |
| P38 | Each external read equals the log's state at the one offset that it reports, and the log reaches that offset. | guarantees: 2; api: `At` | | held | histories | `00d922a1` |
| P39 | An external reader's scan is at one offset, however many pages it has. | guarantees: What else | It ends with an error if the view is idle for 60 s, is over 20 s old while writers lack memory, or the primary is lost. | held | histories | `00d922a1` |
| P40 | A reader that names the log's end gets an answer: markers and aborts are sent as empty segments. | protocol: Writing | While an owner runs. | held | histories | `c1b0c904` |
| P41 | A store that is made anew answers no external reader until it has reached the end that the log had at the open. | guarantees: 3; protocol: Opening | | held | histories | `00d922a1` |
| P42 | A segment applies whole or not at all, also one in parts that is larger than memory. One that holds only each key's last record gives the same state. | protocol: rule 4, Writing | | held | histories | `00d922a1` |
| P43 | Keys of 16 KiB and values of 8 MiB work, by every kind of read. Larger ones are refused as `Invalid`. | guarantees: What else; protocol: Limits | | **broken** | histories, cases. No run failed, but on a small node that is full of partitions, [a row of 8 MiB can hardly be written](bugs/flood-stops-the-writes-of-large-partitions.md#what-was-left), and slow readers of such rows can keep evicting each other | `a0262364` |
| P44 | A transaction may be larger than the tail and than a node's memory. | guarantees: What else | A write beyond `max_transaction_bytes` is refused, changes nothing, and the job can still commit. | held | cases | `04057e78` |
| P45 | A replay of any length, streamed or not, gives the log's state, also if the primary changes on the way. | protocol: Writing | | held | histories, chaos | `c1b0c904` |
| P46 | A replay into an empty store may use a compacted log, and brings back no deleted row. | guarantees: What else | If log compaction overtakes it, the open fails with `Corrupt`. Not for a store with retention. | held | Kafka chaos, cases | `0691778f` |
| P47 | The errors `Retry`, `Invalid` and `Denied`, and any refusal, mean that nothing changed. After a failed commit, every later call fails. | api: `Error`, `start_commit`; proto: `Refusal` | An open or a drop whose refusal has `in_doubt` may still take effect. For such a drop the client says `Reopen`. | **broken** | histories, cases. No run failed, but the client says `Retry` for an open that is in doubt, which may have fenced the earlier owner | `e90e5e7e` |
| P48 | gRPC and frames give the same answers. Listed and packed queries do too. | protocol: Frames, Reading | | held | histories | `00d922a1` |
| P49 | A read of any number of keys and ranges is answered: the client splits it, and each reply has at least one result. | protocol: Reading, Limits | 4,096 for an external `multi_get`. | held | cases | `04057e78` |

## D. Fencing

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P50 | No node accepts a segment that was sent after a newer open, or a drop, was answered, even at the right offset. | guarantees: 4; protocol: rule 3 | | held | histories | `00d922a1` |
| P51 | Epochs rise in the order in which the log fenced the owners, and never start over, also after a drop. | guarantees: 4; protocol: Opening | | held | histories | `00d922a1` |
| P52 | A late open of an older owner, and an import after an owner, are refused. The same open again changes nothing. | guarantees: 4; protocol: Opening | | held | histories | `00d922a1` |
| P53 | A superseded owner cannot commit, and notices that it is fenced. | guarantees: Recovery 1 | An owner with no tail learns of a drop only when it next needs a node. | held | histories | `00d922a1` |
| P54 | No task ever has two primaries that accept segments, even if a node is frozen or cut off. | protocol: rule 5 | Monotonic clocks keep running. | held | histories, chaos. As far as it shows: no stale segment was taken | `c1b0c904` |
| P55 | An open with another log or other settings is refused. | guarantees: What else | | held | cases | `04057e78` |
| P56 | A drop deletes the rows and fences the owner. A delayed duplicate cannot drop a partition that was made since, even if its manifest is corrupt. That of an operator's drop spares one that was restored too. | guarantees: 4; proto: `DropStore` | | held | histories | `00d922a1` |

## E. Going on under faults

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P57 | A node's death does not reach a task as an error. | README; guarantees: What else | If no node answers within `timeout` (30 s), a read fails with `Retry`. | held | histories | `04057e78` |
| P58 | While the primary is dead or slow, the owner reads from the standby, after about 10 ms. Commits go on. | guarantees: What else; concepts: When something fails | A cold or lagging standby sends it back if the primary is alive. | held | histories. The 10 ms were not timed | `e90e5e7e` |
| P59 | A dead node's partitions are taken over after about one lease, even if it was the planner. | guarantees: What is measured; configuration: `lease` | Measured, not promised. | held | cases. One death | `e90e5e7e` |
| P60 | A node that gets SIGTERM or `drain` hands its tasks over first, and exits with 0. | README; guarantees: What else; operations: Adding | It needs storage. After `--drain-timeout` without progress the rest go cold. A second signal stops it at once. | held | histories, chaos, cases | `c1b0c904` |
| P61 | A rolling restart under load fails no request. | guarantees: What else; operations: Adding | An external scan gets 20 s more, or less if a file is compacted away. Reads have waited 3 s. | held | histories, cases | `c1b0c904` |
| P62 | A planned move's target is at or above the floor when it takes over, and the floor never waits for it. | guarantees: What else | Segments wait up to 2 s. Not a target that is silent for 3 s. | held | cases. The floor rose all through a slow warm-up, and no read found the target behind. Its offset does not show from outside | `0691778f` |
| P63 | An outage of storage costs no node its membership, and moves no task. Tasks read from the caches meanwhile. | guarantees: What else; concepts | Segments and external readers wait. A node cannot start meanwhile. | held | cases. It was broken on `3bec9320`: find 4 of [the finds](#what-it-found) | `c1b0c904` |
| P64 | If one node loses its way to storage, or only its reads or its uploads of files fail, the others take over its tasks. | operations: TidemarkStorageFailing; slow-nodes | A node whose uploads fail keeps its tasks until another has uploaded something, or if only one of several buckets fails them. | held | cases. It was broken on `f0fff064` for a node whose bundles failed | `00d922a1` |
| P65 | Once faults stop, every task commits again, and every row can be read, with nobody's help. | guarantees: Recovery 1 and 5 | The log, storage and nodes with room for the load are up. A Streams job stops for an operator if Kafka has removed records that its store lacks, as after a kill and over a day down. | **broken** | histories, chaos, the audit, cases. No run failed, but a Rust task with no other owner can get `Fenced`, after [requests that reach Kafka late](bugs/late-request-fences-the-only-owner.md#a-request-of-an-earlier-open) or [a large transaction on a slow link](bugs/burst-outlasts-the-transaction-timeout.md#on-a-slower-link) | `2531ec0b` |
| P66 | No process ends or panics by itself, and no `Corrupt` error comes unless an object is corrupt. | guarantees: Recovery | | held | histories | `00d922a1` |
| P67 | A node that refuses as busy blocks a task's reads, opens and commits, and fails none. | guarantees: What else | A read refused because too many wait for storage, and an external read, end in `Retry` after `timeout`. | held | cases. Opens only | `0691778f` |
| P68 | A read, an open or an external call gives up with `Retry` after `timeout`. It does not hang. | api: `Config::timeout` | Unless the node says that it is busy. | held | cases | `9f79eec5` |
| P69 | A client needs the address of only one node. | README: A cluster | After a restart of all nodes, one of its addresses must be a node. | held | cases | `04057e78` |
| P70 | Running tasks go on after all nodes are stopped and `cluster/` is deleted. | guarantees: What else; repair: The placement | One configured address must be a node again; otherwise they get an error. | held | histories, chaos | `0691778f` |
| P71 | A node on a copy of the bucket never names or calls a node of the original, and serves none of its nodes or running clients. | guarantees: What else; operations: A copy | Unless it has one of those clients' configured addresses. Versions with cluster ids. | held | chaos | `0691778f` |
| P72 | `reset-placement` gives no task two primaries, needs no node stopped, and changes nothing if the placement is sound. While that is lost, running nodes go on. | guarantees: What else; repair: The placement | A reset needs `--lease`, which must be the longest of any node. | held | histories, cases | `04057e78` |
| P73 | Nodes that start on an older placement, or on leases with none, recover by themselves, in about two leases. | guarantees: What else; repair: The placement | Only once no member of a later placement renews its lease. | held | histories. Not timed | `e90e5e7e` |
| P74 | A new node warms up before tasks move to it. `/ready` is 200 from then until a drain, also while storage is down. `/live` is 200 from the start. | operations: Adding, The HTTP port | An idle task may be cold. | held | histories, cases | `c1b0c904` |
| P75 | A node with a `--cache-dir` that comes back at the same address gets back its slots. A burst shorter than a minute moves nothing. | operations: Adding; concepts: Nodes | At format 2, within `--restart-timeout`, and not after `drain`. | held | cases, after SIGTERM. Bursts were not tried. It used to hold for every node: see [the finds](promise-check.md#what-the-ninth-check-found) | `a0262364` |

## F. Bounds

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P76 | A tree never has more than 12 runs. | concepts: In the bucket; guarantees: What is measured | At 12 its writer is slowed. | held | histories | `00d922a1` |
| P77 | A node keeps to `--storage-get-rate`, and jobs share it alike. Each kind of GET has one turn in eight. | guarantees: What else; caches: The GET budget | Leases and the placement are outside it. | held | cases. Not the turns of kinds | `c1b0c904` |
| P78 | A node's resident size stays within `--memory`, whatever its callers do. | guarantees: What else; configuration: Memory | Kept by a ledger and by measuring. Socket buffers are outside it. | **broken** | histories, cases. No run failed, but rows of several MiB [take a small node past it](bugs/large-rows-and-a-flood-pass-memory.md#what-was-left) if it is full of partitions, and under a harder flood than these runs had | `e90e5e7e` |
| P79 | Reads of large rows hold at most an eighth of `--memory`, and one lookup more. One read cannot kill a node. | guarantees: What else | Rows over 16 KiB then wait. | held | histories, cases. Only the resident size. The eighth was not measured | `0691778f` |
| P80 | The disk cache holds at most `--cache-size`. The default one leaves a tenth of its disk free, and ignores names that it did not make. | configuration: settings, The disk cache | | held | histories, cases. Not the free tenth. Under load, one sum of the files' blocks was 2% over, but they were not read at one moment | `49f3edf2` |
| P81 | A task's committed and unflushed writes stay within `tail_bytes`, and its client's cache within `cache_bytes`. | sizing: Large transactions; caches | Beside twice what it writes between two commits. | held | cases. The tail only | `04057e78` |
| P82 | Bad bytes cause no panic and no unbounded allocation. | guarantees: What else | A client trusts its nodes. A manifest with a good checksum may be of any size. | held | cases. Damaged requests to a node, and damaged objects to `inspect`. The fuzzer was not run | `0691778f` |
| P83 | Once faults stop, storage holds exactly the files that the manifests name, and each passes its checksums. | guarantees: Recovery 3 | | **broken** | histories, chaos, the simulation. No run failed, but a former primary's last upload can stay for 15 minutes, which is longer than the recovery allows | `2531ec0b` |
| P84 | A dropped store's files and hot set are deleted, even if every node restarts first. Overwritten, deleted and expired rows give their space back. | guarantees: What else | No time is promised. Not while a manifest is corrupt or missing. | held | chaos, cases | `c1b0c904` |
| P85 | A delete that the bucket refuses is reported and retried, holds up no other, and affects no job. | guarantees: What else; operations: TidemarkDeletesFailing | 262,144 files are remembered. | held | cases | `c1b0c904` |
| P86 | A node's metrics do not grow with its stores, nor past 50 jobs: under 2,000 series. | guarantees: What else; operations: The HTTP port | | held | cases: 1,891 series with 60 jobs and with 200 | `3bec9320` |
| P87 | The counts of round trips in "What a task knows" hold, such as none for keys above all that were flushed. | caches: What a task knows | | held | cases. Some of the counts | `2531ec0b` |

## G. Corruption, repair and time

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P88 | A corrupt or missing file or manifest is an error that names it, in its partition only, and never "absent" or a wrong answer. | guarantees: What else; repair | With the manifest and all files gone, it looks dropped. | **broken** | cases. A bundle that loses both copies stops other partitions, and may go unnoticed just after its commit | `bbc33685` |
| P89 | `verify` finds what differs from the log, in files or cached rows, while the job runs, and passes a sound store. | guarantees: What else; repair: Is the store right | Where a Rust job's log is trimmed, only checksums. | held | histories, cases. A wrong value, a missing row and an extra row were planted | `04057e78` |
| P90 | `rebuild` fences the owner and makes the partition anew from the log. It changes nothing unless the log covers the state. | guarantees: What else; repair | A corrupt manifest needs the settings given. | held | histories, cases | `04057e78` |
| P91 | A restored manifest changes no answer. Its owner replays, earlier owners stay fenced, and no generation or epoch is used twice. The durable offset falls once, no lower than the backup's. | guarantees: 1, What else; repair: Restoring | It needs its files, and the log from its offset. An idle owner with no tail must be opened again. | retired | Its subject has gone with the manifests of single partitions, or with `raise-format` | |
| P92 | While a manifest is corrupt or missing, none of its partition's files is deleted. A file's backup can be put back under its name. | repair: Restoring | | held | histories, cases | `04057e78` |
| P93 | A timestamp far in the future empties no store. A write is refused before the log, and the transaction goes on. A replay, `import` and `rebuild` stop, and name the offset. | guarantees: What else; repair: Stream time | For a Rust job, `import` and `rebuild`: a tenth of the retention ahead of the clock, and at most an hour. | held | histories | `00d922a1` |
| P94 | A timestamp ceiling brings back the rows that such a record expired, and outlives opens, restarts, rebuilds and drops. | guarantees: What else; repair: Stream time | The log must have them. A corrupt manifest loses it. | held | cases. A Rust store on a compacted topic [is refused a ceiling](bugs/ceiling-misdates-a-compacted-topic.md) once the bad timestamp is under an hour ahead | `e90e5e7e` |
| P95 | An import holds an exact prefix, goes on after an interruption, brings back no deleted row, and yields to the first owner. | guarantees: What else; kafka-streams: The import | Clocks differ by well under half of `delete.retention.ms`. | held | the audit | `0691778f` |
| P96 | What an earlier version stored stays readable. An unknown format is refused and left alone. | guarantees: What else; configuration: Formats | Nodes are upgraded first. | held | histories, cases. From 30b3ca48, through the migration | `00d922a1` |

## H. Operating

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P97 | A node needs only a bucket's URL, with get, put, list and delete under its prefix. It refuses storage that ignores conditional writes. | README; storage | It tests once, at its start, and lists too. Outside `us-east-1` it needs `AWS_REGION`. Never run on real S3, GCS or Azure. | held | cases. On the stand-in | `e90e5e7e` |
| P98 | Storage goes on while the source of credentials fails or hangs. | guarantees: What else | Until the keys expire. | held | cases. A `credential_process` that fails, and one that hangs | `0691778f` |
| P99 | A list of buckets with one missing, added, emptied or out of order is refused. | configuration: `storage`; S3 stand-in's README | | held | cases | `e90e5e7e` |
| P100 | A flag wins over a variable, and that over the file. An unknown key stops the node. A named cache folder that another node uses stops it too. | configuration | | held | cases | `e90e5e7e` |
| P101 | Commands exit with the documented codes, 0 to 8. With `--json` each result is one line. `drop` asks first. | operations: Commands | | held | cases | `04057e78` |
| P102 | `get --at-least` waits for state that fresh, and `scan` prints rows of one offset. | operations: Commands | | held | cases | `04057e78` |
| P103 | `status`, the page and the alerts name what is wrong: storage failing, a silent node, a corrupt object, a lost placement, future time. `stores` lists all that are in the bucket. | operations: Status, Runbooks | `status` shows only loaded partitions. | **broken** | cases. Not the page or the alerts. No run failed, but on a node of 128 MiB, `stores` fails if a partition has [over 70,000 files](bugs/huge-partition-cannot-be-dropped-on-a-small-node.md), and so does its drop | `e90e5e7e` |
| P104 | `drain` says that a node has left only once it has, and exits with 4 if it cannot tell. | operations: Adding | | held | cases | `04057e78` |
| P105 | `demo`, `dev`, the example and `scripts/test` run as the README says. | README | The Dockerfile and the Kubernetes manifests are untested. | held | cases. `demo` only | `0691778f` |
| P106 | `assign_by_primary` gives no worker over a tenth more than the mean, and moves no task without need. | sizing: Assigning | Unless tasks are too large. | held | cases | `04057e78` |
| P107 | The S3 stand-in has atomic conditional puts, injected latency of 20 to 200 ms, and keeps what it answered through kill -9. The log stand-in is transactional, and keeps what it confirmed. | brief; the stand-ins' READMEs | | held | cases | `e90e5e7e` |

## I. Security

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P108 | A node refuses to listen beyond loopback without TLS and a keyring, unless told `--insecure`. A client authority does not replace the keyring. | README; security: top | | held | cases, in a network namespace. Only a client authority with no keyring | `3bec9320` |
| P109 | A token reaches only its own job, with only the rights in the table. No job's or administrator's token can speak as a node. | guarantees: What else; security: What a token allows | Health checks, `/live` and `/ready` need none. | held | cases | `0691778f` |
| P110 | A revoked token stops working within a second, also on open streams and scans. | security: Rotation | Tokens do not expire. | held | chaos, cases | `0691778f` |
| P111 | Tokens and certificates are replaced under load with no restart, and no task notices. A broken file changes nothing. | guarantees: What else; security: Rotation | In the documented order. Open connections stay open. | held | chaos, cases | `0691778f` |
| P112 | TLS and tokens change no answer, and no fault gets a good token denied. | guarantees: What else | Tested for the Rust client only. | held | chaos, cases | `04057e78` |
| P113 | Keys, values and tokens appear in no log, metric or error, at any level. `inspect` prints no key. | guarantees: What else; security: The threat model | Names do appear. The Java client's logs are untested. | held | chaos, cases. Not the Java client's logs | `2531ec0b` |
| P114 | A job's token sees no other job on the page or in the status. No HTTP request changes anything. | guarantees: What else; operations: The HTTP port | It sees the nodes' addresses, states and read times. | held | cases | `0691778f` |
| P115 | A greedy or hostile caller cannot lock the others out: at each limit, the token that holds most loses. | security: Limits | No limits on bandwidth or stored bytes. | **broken** | cases. No run failed, but on a small node that is full of partitions, [a flood holds up another job's writes](bugs/flood-stops-the-writes-of-large-partitions.md#what-was-left) to a large partition. And reads of huge rows make [another job's scans wait](bugs/small-scans-wait-behind-huge-reads.md) for up to 30 s | `0691778f` |
| P116 | No name can leave its place in the bucket. | security: What a token allows | | held | cases | `0691778f` |
| P117 | With `--tls-client-ca` nobody connects to either port without a certificate. Nobody on the network can listen or pose as a node. | security: Setting it up, The threat model | | held | cases. No attempt to listen | `0691778f` |
| P118 | Cached files are readable by the node's user only. A node keeps only tokens' digests. A connection with no good token is closed after 10 s. | security; protocol: Tokens | Cached files are not encrypted. | held | cases | `0691778f` |

## J. Kafka Streams

P1 to P8 hold for such a job too. With `at_least_once`, *committed* means acknowledged by all in-sync replicas.

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P119 | A stock job of 3.9 to 4.4 switches with one dependency and one call, or one property with Spring Boot. Its tests need no change. | README; kafka-streams: Switching | `group.protocol=streams` needs 4.3. | held | the comparison. On 4.4, in an earlier check on 3.9.2, and not with Spring Boot. Some stock jobs are refused at their start ([journal](promise-check.md#sentences-that-were-made-weaker-since-c677d2f)) | `0691778f` |
| P120 | With `exactly_once_v2`, each input's writes are committed exactly once. | guarantees: Kafka Streams | | **broken** | the audit. No run failed, but [a broker that tears a transaction](bugs/broker-tears-a-transaction.md) counts input twice, on RocksDB too. That breaks the first assumption | `2531ec0b` |
| P121 | With `exactly_once_v2`, each input's writes are in the changelogs, and a task begins with all that they had. | guarantees: Kafka Streams | | **broken** | the audit, sequences. A deposed leader lets a task begin with old rows, as on RocksDB: find 1 of [the finds](#what-it-found) | `c1b0c904` |
| P122 | A task reads what was committed before it, and its own writes. A superseded one does too, or gets an error. Cache, prefetch and rehearsal change no answer. | guarantees: Kafka Streams; kafka-streams: Speed | A rehearsal repeats the job's other side effects. | **broken** | the audit, sequences. As P121. With no rehearsal | `c1b0c904` |
| P123 | Only what the producer was seen to commit ever leaves for the store. | guarantees: Kafka Streams | | held | the audit | `c1b0c904` |
| P124 | The stores hold an exact prefix of the changelogs, in the form of kafka-rows.md. | guarantees: Kafka Streams | | held | the audit, cases. Where log compaction has removed records above the offset, see P133 and P140 | `c1b0c904` |
| P125 | A superseded owner is refused, and one that opens late loses. A standby fences nobody, and is right once it is active. | guarantees: Kafka Streams | | held | the audit. Refusals only by their effect | `e90e5e7e` |
| P126 | A window or a session expires just when it does in Kafka's own stores, and stays hidden after a restart. | guarantees: Kafka Streams | | **broken** | the audit. No run failed, but after two restarts, a late record [can find a window that RocksDB has dropped](bugs/late-record-joins-a-window-that-rocksdb-has-dropped.md) | `e90e5e7e` |
| P127 | A task's iterator does not show later writes. | guarantees: Kafka Streams | But for scans of all keys by time, and interactive queries. | held | the audit. Key-value stores | `c1b0c904` |
| P128 | Reading or deleting the rows of a scan waits for a node by the page, not by the row. | guarantees: Kafka Streams | | held | cases, Java tests | `0691778f` |
| P129 | Full tails, and reads that no node answers, cost time but no thread. The instance stays in its group while storage is away. | guarantees: Kafka Streams; kafka-streams: When things fail | | held | the audit, cases, Java tests | `0691778f` |
| P130 | The DSL's operators, duplicates, timestamped stores and Streams' cache work as on RocksDB. | guarantees: Kafka Streams | The list in "Where answers differ". | **broken** | the comparison, Java tests. No run failed, but after a restart, a late record can [reset a window of an older store](bugs/late-record-resets-a-window-of-an-older-store.md), or [be added to one that RocksDB has dropped](bugs/late-record-joins-a-window-that-rocksdb-has-dropped.md). RocksDB's own answer depends on restarts there | `e90e5e7e` |
| P131 | A job moves to Tidemark, and back to RocksDB, by rolling restarts. | guarantees: Kafka Streams; kafka-streams: Moving | Delete the old local files first. Not a clone that was made with `--never-on-rocksdb`. | held | the comparison, sequences, emissions | `2531ec0b` |
| P132 | An interactive query sees the open transaction. | guarantees: Kafka Streams | Not at `READ_COMMITTED`, nor on a standby. | held | cases, Java tests | `91aaf029` |
| P133 | A changelog that is new, has lost records or may have forgotten a delete is never taken for whole. | guarantees: Kafka Streams | | **broken** | cases, Java tests. No run failed, but a forgotten delete is missed if the topic's settings are [changed and changed back](bugs/settings-changed-back-hide-a-forgotten-delete.md) while the store is behind, as on RocksDB | `91aaf029` |
| P134 | What is not supported, and any setting with which Kafka could lose a committed record, stops the job at its start. | guarantees: Kafka Streams; kafka-streams: What is not supported | | **broken** | cases, Java tests. No run failed, but [one kind of query at `READ_COMMITTED`](bugs/read-committed-query-misses-the-store.md) is not refused | `91aaf029` |
| P135 | Global, unlogged, versioned and source-topic stores stay local. They keep their rows, but for a store on disk with logging off under `exactly_once_v2`: see P177. | guarantees: Kafka Streams; kafka-streams: What stays local | Such a store is kept through an abort only with `enable.transactional.statestores`. | held | sequences. Only a local key-value store, with logging on and off | `3bec9320` |
| P136 | In a key-value store with retention, a processor never reads an expired row, and expired rows are deleted through the changelog. One future record cannot empty it. | kafka-streams: Retention | Caching must be off. Queries and `init` may still see the row. | held | cases, Java tests | `91aaf029` |
| P137 | A window or a session that is over an hour in the future is refused before it is logged. A record that Kafka refuses for good stops the job. | kafka-streams: When things fail | | held | cases, Java tests | `91aaf029` |
| P138 | Caches and tails stay within `tidemark.memory.bytes`, and instances keep nothing on disk. | kafka-streams: top, Settings | What one record or one call of a punctuator writes comes on top. An emission on close may use the disk. | held | cases, as it is now limited | `91aaf029` |
| P139 | A task that moves replays only what its last owner had not sent. When an instance leaves, only its tasks move. | kafka-streams: top, Which instance | After a kill, Kafka's own timeouts come first. | held | cases, Java tests | `91aaf029` |

## K. Promised since `c677d2f`

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P140 | With `exactly_once_v2`, a zombie's records replace none of a later owner's rows, in the store or in the changelog. | guarantees: Kafka Streams | | held | the audit. For `at_least_once`, see P189 | `e90e5e7e` |
| P141 | An import or an open drops a store only if its log covers it, and a superseded owner drops nothing. | guarantees: What else | | held | cases, Java tests. Not a superseded owner | `0691778f` |
| P142 | A range ends, however many deleted or expired rows it has to pass. | guarantees: What else | | held | chaos, cases | `0691778f` |
| P143 | Uploads, downloads and deletes end, however many share the link to storage and however slow it is. | guarantees: What else | | held | histories, chaos, cases. As far as it shows: all became durable afterwards | `0691778f` |
| P144 | Only an operator ends a Rust task's input position on Kafka, whichever stores it has. | guarantees: What else | If it keeps none of its changelogs, or one is made anew, the open stops until an operator answers. | held | cases | `3bec9320` |
| P145 | A Rust task on a compacted topic gets no deleted row back. | guarantees: What else | | **broken** | Kafka chaos, cases. As a case showed, a deleted row is back if the topic's settings are changed and changed back, as in P133 | `0691778f` |
| P146 | A Streams job's uncommitted writes are bounded, and no failure of a prefetch reaches it. | guarantees: Kafka Streams | | held | cases, Java tests | `91aaf029` |
| P147 | A Rust job on Kafka counts each input once, and goes on, while its brokers are restarted or killed one at a time. | guarantees: What else | | held | Kafka chaos | `c1b0c904` |
| P148 | A trimmed changelog covers a Streams store only if it has a record for every row. Otherwise `rebuild` refuses and changes nothing, and `verify` says "not compared" and exits with 8. | repair: When a log covers | | held | Java tests. A case held for the exit code, with a Rust job | `91aaf029` |
| P149 | A store that is behind and not covered stops its open. `rebuild --keep-rows` lets it go on with all its rows. | repair: When a log covers | It must be opened within half of `delete.retention.ms`. | held | cases. A Rust job | `0691778f` |
| P150 | A changelog that is given unclean elections stops a running job within about 10 s, and opens and `rebuild` refuse it. So does `LogAppendTime` stop a Streams job. | kafka-streams: What is not supported, A Rust job | | held | cases | `0691778f` |
| P151 | A record that is too large for a row stops the replay, which names its offset. Once it is deleted and Kafka has removed it, the job can switch. | kafka-streams: When things fail | | held | cases: a key | `6cd04c5` |
| P152 | A Rust task whose position is gone fails with `Corrupt`, and takes one from `position --set`. A job starts over only after `position --start-over`, with new changelogs and dropped stores. A stranger's open transaction fails the open with `Reopen`. | repair: A Rust task stops | | held | cases. Not a stranger's transaction | `3bec9320` |
| P153 | A job that has filled a node with partitions gives way to another's opens, within some seconds. | guarantees: Where it falls short; security: Limits | | held | cases | `0691778f` |
| P154 | A node goes on if its stderr is full, closed or not read. | operations | It loses lines. | held | cases | `0691778f` |
| P155 | If a rebuild or a restore fences a Rust owner, its last commits reach the store with no further call. | guarantees: 4 | | **broken** | cases. No run failed, but the catch-up ends if [Kafka goes away just as it asks](bugs/outage-ends-an-idle-owners-catch-up.md) whether it is still the owner | `0691778f` |
| P156 | While a file is missing, opens and segments are refused, and the durable offset stands still. | repair; protocol: Opening | Once a claim or an orphan scan has found it. | held | cases | `0691778f` |
| P157 | A time of over a century is taken as a century, and `threads` is held to 64 or the cores. | configuration | | held | cases | `0691778f` |
| P158 | Tasks that wait because a node has no memory for partitions move to one that has room, within seconds. | operations: Runbooks | | held | cases | `0691778f` |
| P159 | Reads that no node answers cost no stream thread in a record, a punctuator, `init`, `close`, an open or a replay. Nor do commits that time out. | guarantees: Kafka Streams | | held | cases, Java tests. The cases have only a read in a record | `91aaf029` |
| P160 | A key-value store with logging off is rolled back and kept when its transaction aborts, or its commit's outcome is unknown. | kafka-streams: Stores with logging off | Since 0.1.0 only on Streams 4.4, with `enable.transactional.statestores`. Not if its task has run elsewhere meanwhile. | held | sequences, through a frozen node and a frozen instance | `3bec9320` |
| P161 | `approximateNumEntries()` is exact up to 4,096 rows. | kafka-streams: Where answers differ | | held | cases | `0691778f` |
| P162 | A job on Kafka is upgraded from `c677d2f` as the guide says, and keeps its rows and its positions. | configuration: From c677d2f | A Rust job cannot go back. | held | the audit. A Streams job. A Rust job held on `6cd04c5` | `91aaf029` |
| P163 | A connection that sends over 16 KiB with no token is closed, on either port. | security: Limits | | held | cases | `0691778f` |
| P164 | After a restart, a late record that the DSL takes is added to its window, as on a RocksDB that has kept its files. | guarantees: Kafka Streams | | **broken** | Java tests. No run failed, but a late record can reset its window, or be added to one that RocksDB has dropped, as in P130 | `91aaf029` |
| P165 | Whatever a rehearsal throws is ignored, and one that loops is stopped or left behind. | kafka-streams: Keys that cannot be learned | | held | cases | `6242736` |
| P166 | A store that is dropped for a replay is put back if Kafka trims what the replay has yet to apply. `tidemark drop` deletes both copies. | repair: When a log covers | If its manifest was corrupt, every open stops instead. | held | cases | `0691778f` |
| P167 | Nodes with no disk catch up once enough are back, and the planner relieves one that stays short of GETs. | guarantees: Where it falls short; caches: The GET budget | It has taken about 100 s. | held | cases. Only six tasks, on nodes of 128 MiB. A move for relief cannot be told from one for balance | `0691778f` |
| P168 | A node that is measured over 31/32 of `--memory` sheds the token that holds most. | security: Limits | | held | cases. The node's untouched pages were made resident from outside | `0691778f` |
| P169 | An abandoned PUT stops sending. | guarantees: What else | What the kernel has buffered is still sent. | held | cases | `0691778f` |
| P170 | If an emission on close fails to commit, the next attempt waits for no node. | kafka-streams: Speed | | held | cases. Time windows | `0691778f` |
| P171 | A `drop` or a `rebuild` that fails says if the partition may be dropped all the same. Sending it again tells. | protocol: Opening; operations: Commands | | held | cases | `0691778f` |
| P172 | A drop can be undone by a restore. `verify` names a file that a restored manifest lacks. | repair: Restoring | While the files are there. | retired | Its subject has gone with the manifests of single partitions, or with `raise-format` | |
| P173 | No store is dropped if log compaction has left only a zombie's record of a key. | repair: When a log covers | Unless that is a delete, and the store has no such row. | held | Java tests | `91aaf029` |
| P174 | Taking `compact` out of a topic's policy does not hide a forgotten delete. | repair: When a log covers | Once an open has found the topic compacted. | held | Java tests | `91aaf029` |
| P175 | A timestamp ceiling does not pass to a log that is made anew. | repair: Stream time | | held | cases | `0691778f` |
| P176 | `rebuild` and `import` stop before a zombie's records. | kafka-streams: At least once | | held | cases. The late record was a copy of an earlier owner's. P190 has replaced the warning about `at_least_once` | `0691778f` |
| P177 | With `exactly_once_v2`, a store on disk with logging off stops the job at its start. | kafka-streams: Stores with logging off | Unless `tidemark.allow.unlogged.loss` names it. | held | cases. Key-value, window and versioned stores | `3bec9320` |
| P178 | Uncommitted writes are committed once they take a quarter of `tidemark.memory.bytes`. Punctuators wait once all writes take 7/8. | kafka-streams: Speed, When things fail | A transaction cannot end within a record or a punctuator's call. | held | Java tests | `91aaf029` |
| P179 | With transactions, a record that writes more than the heap can hold stops the job, and nothing is lost. | kafka-streams: When things fail | | held | Java tests | `91aaf029` |
| P180 | Each kind of read of a Streams job costs what the guide's table says. | kafka-streams: Speed | | held | cases. Key-value stores, and neither prefix scans nor writes ahead of an iterator | `0691778f` |
| P181 | A Java job's token and TLS files are read again for each connection. | kafka-streams: Settings | | held | cases | `0691778f` |
| P182 | Windows and sessions are emitted on close in RocksDB's order. | kafka-streams: Where answers differ | | held | the comparison, emissions | `04057e78` |
| P183 | A node keeps to its bounds on manifests on their way in, on a list of stores, on absent partitions and on open scans. | security: Limits | | held | cases. Not the limit for the node's own checks | `0691778f` |
| P184 | A default node has room for 4,096 idle connections. | security: Limits | | held | cases. Only 3,000 of them | `0691778f` |
| P185 | Within about a minute, the nodes that took a stopped node's slots look for the files that it had left to delete. | operations: Adding | | held | cases | `0691778f` |
| P186 | After a lost spill, a node spills nothing for a minute, and the records that are sent again go to object storage. | caches: Spills | | held | cases | `0691778f` |
| P187 | Hedges stay under about a third of a node's GETs. | caches: The GET budget | | held | cases. For the loads of a new standby, see P236 | `0691778f` |
| P188 | A node ignores the hot sets of `c677d2f` and earlier. | configuration: Formats | | held | cases | `0691778f` |

## L. Chosen modes and safe defaults

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P189 | With `at_least_once`, each input's writes are in the changelogs, and a task begins with all that they had. A zombie's records replace none of a later owner's rows. | guarantees: Kafka Streams; kafka-streams: At least once | A key that was written by a zombie which the broker could not refuse [may be stale or absent](bugs/zombie-overwrites-the-new-owners-rows.md). | **broken** | the audit. No run failed, but by the code nothing keeps such a job from find 1 | `c1b0c904` |
| P190 | A Streams job that sets no `processing.guarantee` stops at its start. So does one with `exactly_once_v2` whose wrapper hides Kafka's producer. | kafka-streams: Choosing a guarantee; the changelog | | held | cases. It was broken on `3bec9320`: find 3 | `04057e78` |
| P191 | With `at_least_once`, an outage that is shorter than `max.poll.interval.ms` repeats no input. | kafka-streams: Choosing a guarantee | | held | sequences, with outages of 45 to 130 s | `3bec9320` |
| P192 | With `exactly_once_v2`, a clean stop commits what a processor writes in `close`. | the changelog | A record cache that forwards logs only the first row, as on RocksDB. | held | sequences. If a task has had no record since its start, a `close` that reads and writes throws, on RocksDB too | `3bec9320` |
| P193 | No client or command sends a token without TLS beyond loopback. | security; the changelog | Unless it is told to be insecure. | held | cases, in a network namespace: a command, and the Rust and Java clients | `3bec9320` |
| P194 | The default disk cache is emptied when the node stops. | configuration: The disk cache | Not after a kill. | held | cases | `3bec9320` |
| P195 | `import` takes no other job's changelog: it needs `--store` if a name has a hyphen. | the changelog | | held | cases | `3bec9320` |
| P196 | A value that could mean two things is refused by its setting's name. A file with a byte order mark, in UTF-16 or indented is read like a plain one. | configuration: Writing values | | held | cases. Four values, and no file | `e90e5e7e` |

## M. The format

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P197 | An upgrade never raises the format, and until it is raised nodes of 0.1.0 can come back. | configuration: Formats | | retired | Its subject has gone with the manifests of single partitions, or with `raise-format` | |
| P198 | The format is not raised while an older node has a lease, and the refusal names it. A raise moves no task. No older node joins afterwards. | guarantees: What else; configuration: Formats | | retired | Its subject has gone with the manifests of single partitions, or with `raise-format` | |
| P199 | The format never falls. An older node refuses each manifest that it would misread. | guarantees: What else | If `cluster/` and `formats/` are both lost, it must be raised again. | held | cases | `e90e5e7e` |
| P200 | A feature that needs a higher format is refused, by an error that names `raise-format`. It works once that command has ended. | configuration: Formats | | retired | Its subject has gone with the manifests of single partitions, or with `raise-format` | |

## N. Snapshots, and stores without a log

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P201 | A snapshot holds exactly the writes up to its commit, in every store of the task, and never changes. | guarantees: Snapshots | | held | histories | `00d922a1` |
| P202 | A confirmed snapshot stays until it is released, through any crash, move, rebuild, drop or open. | guarantees: Snapshots | A corrupt manifest loses it, and one that is put back has only its own. | held | histories | `00d922a1` |
| P203 | No file that a manifest or a snapshot needs is ever deleted, and none stays once nothing needs it. | guarantees: Snapshots | A snapshot that was never confirmed may exist until it is released. A file that no manifest ever named may stay for 15 minutes. | held | histories, cases, the simulation | `9f79eec5` |
| P204 | A confirmed release or mark is durable, and may be repeated. A released snapshot never comes back. | guarantees: Snapshots | Release a snapshot only once it is confirmed, or its owner is fenced. | held | histories | `00d922a1` |
| P205 | An open at a snapshot gives exactly its rows, keeps all snapshots, and fences the last owner. An unknown one is refused, and never taken for empty. | guarantees: Snapshots | Only without a log. | held | histories | `00d922a1` |
| P206 | A longer retention brings back no row that has expired in the snapshot. | guarantees: Snapshots | | held | histories | `00d922a1` |
| P207 | Without a log, a task reads its own writes, and external readers get the last snapshot that is marked complete. `rebuild` and `import` refuse the store. | guarantees: Snapshots; snapshots | | held | histories | `00d922a1` |
| P208 | `snapshot list`, `snapshot delete`, `--snapshot` and `verify` do as the table says. `drop --yes` deletes no snapshot. A partition takes 1,024, and refuses more. | snapshots | | held | cases. Not the rights | `a0262364` |

## O. Slow and unreachable nodes

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P209 | A node that is unreachable, or whose storage fails, gives up its lease within seconds. An unreachable one is not ready. | slow-nodes | Not if every node still reaches some neighbour, or none does. | held | chaos, cases | `a0262364` |
| P210 | A node whose answers, disk or storage are slow swaps roles with its standbys, and gets tasks again once it has recovered. `status` and `tidemark_trouble` name it. | slow-nodes | At most a third of the nodes. Not one that is busier than its neighbours. | held | chaos, histories, cases. The two seeds that failed in the eighth check pass. A slow disk ran only in the simulation | `2531ec0b` |
| P211 | A fault that hits all nodes alike moves nothing. | slow-nodes | | held | cases. Slow storage only | `a0262364` |
| P212 | A client that cannot reach its primary opens and writes through the standby, under the same rules. One whose primary is much slower reads from the standby. | slow-nodes; protocol: Relays | Not external readers, a Streams open that must drop or check its store, or a standby of 0.1.0. | held | histories, chaos, the audit. The turn from a slow primary was not timed | `2531ec0b` |
| P213 | No verdict, swap or relay changes an answer, or gives a task two primaries. | slow-nodes | | held | histories, chaos, the audit, the simulation | `c1b0c904` |

## P. Held commits and the owner's filter

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P214 | A Rust task's commits reach the node within a second. A reader that names an offset waits one round trip for them, and then gets each at once. | concepts: A read; guarantees: 3 | The first reader in 10 s that names none may miss the last second. | held | histories, cases | `2531ec0b` |
| P215 | The owner's filter never hides a row. | owner-filter | | held | histories, the simulation | `2531ec0b` |
| P216 | A client's filters take at most half of `cache_bytes`, and no open or read waits for one. | owner-filter | | held | cases. Only the size | `3bec9320` |

## Q. Positions, earlier data and storage

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P217 | An open never infers a reset. `position` shows, keeps, sets or ends a Rust job's positions, and an answer first fences the task. | repair: A Rust task stops | `--start-over` counts only once the changelogs have no record. | held | cases | `3bec9320` |
| P218 | An open assumes the worst of what an earlier version's data does not tell. `upgrade` lists such partitions, and `--accept` lets them go on with every row. | guarantees: What else; repair: An open stops | It may replay or stop a sound store once. | held | sequences. Only a Streams store that 0.1.0 wrote last | `04057e78` |
| P219 | A mistake of storage stops a node's start with exit code 1, and names the cause. What may be an outage is tried for two minutes. | storage: What a node checks | | held | cases. A missing bucket, a 403 and a closed port | `e90e5e7e` |
| P220 | A running node never stops for an error of storage. Only the provider's "no such key" makes an object absent. | guarantees: What else; storage | | held | cases | `e90e5e7e` |
| P221 | Nodes run on storage that takes one write a second to an object. | storage: One write a second | A lease of 4 s or more. | held | cases. Three nodes took 40 s to start | `3a80ae53` |
| P222 | Connections to storage that have gone silent are replaced. | guarantees: What else | Their requests wait for their timeouts. | held | cases | `3bec9320` |
| P223 | A login or a right that Kafka refuses is `Denied`, or exit code 6. A mistake in a Streams job's settings stops it. | the changelog | | held | cases. Logins of five commands and a Streams job, and two settings. Not rights | `3bec9320` |

## R. Packed reads, and the clients

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P224 | Packed reads and `read_all` give what single reads would. A slow or failed task holds up no other. | frames; rust-client | The stream must be polled. | held | histories | `00d922a1` |
| P225 | A handle reads only with a token that may write its job, and only until that is revoked. Handles count toward their connection's memory. | frames | | held | cases. Of the memory, only the resident size | `3bec9320` |
| P226 | A malformed entry closes its connection, and nothing in its frame is carried out. An unbound handle only has its read refused. | frames | | held | cases | `3bec9320` |
| P227 | The Java client's frames, cache, tail and filter change no answer, and it reads and writes through the standby if it cannot reach its primary. | guarantees: Kafka Streams; owner-filter | | held | the audit, the comparison, sequences. In one of those, 12 of 13 gets were of absent keys | `9f79eec5` |
| P228 | A Java task's commits reach the node within a second, and a reader that names an offset gets them. | the changelog; guarantees: 3 | As in P214. | held | the audit. The second was not timed | `a0262364` |
| P229 | A Streams job whose JVM does not allow `tidemark.memory.bytes` of direct memory stops at its start. | the changelog | | held | cases | `3bec9320` |
| P230 | A stream thread that polls early skips and repeats no input. | the changelog; guarantees: Kafka Streams | With `exactly_once_v2`. | held | sequences, with both group protocols; the audit | `2531ec0b` |
| P231 | Jobs of 0.1.0 keep running while their nodes are upgraded, and can then be upgraded one worker at a time. | the changelog | Nodes first. | held | upgrades, histories, the audit. Both kinds of job ran while their nodes were replaced | `c1b0c904` |

## S. Zones, restarts and filling

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P232 | Each standby is in another zone than its primary. When a zone is lost, its standbys take over warm, and no answer changes. | operations: Zones | Replicas are rebuilt only up to 80% of the disks. | held | cases, histories, chaos, the simulation. Not the 80% | `a0262364` |
| P233 | Tasks run in their primaries' zones, if workers name theirs. | operations: Zones | | held | sequences. Only a Streams job | `3bec9320` |
| P234 | After SIGTERM a node with a `--cache-dir` exits within seconds. Back again, it downloads only what was written meanwhile, and takes the same roles. | operations: Adding | At format 2. Its tasks have no standby meanwhile. | held | cases, histories, chaos. It exited in 1.2 to 2.8 s. In a cluster that was a minute old, 3 of 18 tasks ended in other roles, probably by its first rebalance | `a0262364` |
| P235 | A node that dies is replaced at once. | operations: Adding | | held | cases | `a0262364` |
| P236 | A node fills its disk within `--fill-rate`, and a planned move's target takes over with its files. | the changelog; caches: Filling a disk | Unless a drain times out. | held | cases, with 54 MiB. Not the order of the fill, or a full disk | `a0262364` |

## T. Named snapshots, backups, restores and clones

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P237 | `snapshot create` takes each task at a commit, with its input position, while the job runs or not. Once it has succeeded, the snapshot is complete and stays. | snapshots; guarantees: Snapshots | A crashed task fails it, unless it is told `--allow-behind`. | held | histories | `00d922a1` |
| P238 | A snapshot expires after `--expire-after`. | snapshots | Up to 15 minutes late after a node has left. | held | cases | `a0262364` |
| P239 | A backup exists only once each new file has been read back and checked. A corrupt backup is refused, and costs the store no row. | guarantees: Snapshots | Files of earlier backups are checked by size. | held | cases, sequences, histories | `a0262364` |
| P240 | A backup, a restore or a clone that has stopped goes on when it is run again. | snapshots | | held | sequences, emissions, histories. For a clone that is paused, see P264 | `2531ec0b` |
| P241 | A restore loses no row and fences earlier owners, on a running cluster or an empty one. It mends lost and corrupt files. | guarantees: Snapshots; snapshots | If the log has lost records that the store lacks too, the open stops. A corrupt manifest must be dropped first. | held | histories, sequences, cases, the simulation. Not on a log that is compacted past the snapshot | `a0262364` |
| P242 | A clone starts with its snapshot's rows and input positions, or is refused. | guarantees: Snapshots | It cannot see a topic that the job both writes and reads. | held | a comparison with RocksDB, with records in flight. One row of a join differed, by a race in Kafka that RocksDB has too | `cfb78abf` |
| P243 | A clone is never filled from a changelog that lacks its first rows. | guarantees: Snapshots | RocksDB does so after `--never-on-rocksdb`. | held | sequences. A job that was started too early stopped. Only on Tidemark: nothing would stop such a job on RocksDB | `8e418ef8` |
| P244 | Each of these commands needs the right that its table names. | snapshots | | held | cases, with six tokens. Not `clone` | `a0262364` |

## U. Flink

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P245 | State is saved once its checkpoint completes. Reads and counts stay exact when TaskManagers, the JobManager and nodes die or freeze. | flink | | held | Flink's audit | `c1b0c904` |
| P246 | Any retained checkpoint or native savepoint can be restored, at any parallelism, claimed or not. | flink: Checkpoints | | held | Flink's audit | `04057e78` |
| P247 | The snapshots of discarded checkpoints are released, and so are those that a crash has left. | flink: Checkpoints | Not if a JobManager crashes in a savepoint of snapshots, or no checkpoint follows a crash. | **broken** | Flink's audit. No run failed, but a JobManager's crash can leave snapshots, as a known issue says | `c1b0c904` |
| P248 | A job moves to RocksDB and back by canonical savepoints, and changes its state API by a native one. | flink: Savepoints | | held | Flink's audit | `04057e78` |
| P249 | SQL gives the results of other backends. A restore may change a TTL, a serializer, the shards or the job's name. | flink | | held | cases. Only SQL: nine queries in both APIs equal RocksDB's, with no faults | `04057e78` |
| P250 | A bad setting, a row that is too large and another backend's checkpoint are refused, with the cause. | flink: Settings, Limits | | held | Java tests | `c1b0c904` |

## V. The disk cache in chunks, and sharing a node

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P251 | Chunks and reused extents never give another file's bytes, whatever the disk's size, and after any kill. | guarantees: assumptions; caches | | held | histories, chaos, the simulation. Disks of 20 KiB to 60 MiB, full ones, old catalogs, and swapped, truncated and scribbled slabs | `2531ec0b` |
| P252 | An upgrade keeps the disk cache of 0.1.0, and a rollback empties the new one. | the changelog | Up to a quarter of the limit on open files. | held | cases, upgrades. Not that limit | `2531ec0b` |
| P253 | A dropped store's rows leave the disk cache, 30 s after their files. | [slabs](slabs.md) | Only on Linux. The manual names no time. | held | cases, by the blocks in use: 31 to 39 s after the drop, also for a node that was killed or down | `2531ec0b` |
| P254 | A disk that is too small keeps the chunks that are read, through compactions and on standbys. | caches: When not everything fits | | **broken** | cases. The standby was warm, but the hot chunks were fetched again once while the rows were rewritten: find 5 | `3bec9320` |
| P255 | Jobs that compete get equal shares of a node's threads, disk reads and GETs. | operations: A noisy job | | **broken** | cases. Nobody starved or hung, also while flooding clients were frozen. The shares were not measured, and a known issue says that a flood still slows others | `c1b0c904` |
| P256 | `status` and the metrics show each job's CPU, bytes read and read latency, and warn of slow reads. | operations: A noisy job | | held | cases. Only that `status` shows figures and warns | `2531ec0b` |
| P257 | Rust answers that share the cache's rows or a read buffer are right. | api: `Task`, `ReadBatch` | | held | histories | `00d922a1` |

## W. Emitting on close, readers and clones

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P258 | Windows that are emitted on close equal RocksDB's, through moves, aborts, imports, rebuilds, restores, clones and a mixed upgrade. | kafka-rows: The index by time | | held | emissions, the comparison | `2531ec0b` |
| P259 | A task whose windows all have an index does not scan its store after a move. | the changelog | | held | Java tests | `c1b0c904` |
| P260 | `TidemarkReader` gives only committed rows, at least as fresh as the offset that it names, also while the job is stopped. | kafka-streams: Reading from another service | It shows expired windows until the job has opened the store. | held | emissions. Not with tokens | `2531ec0b` |
| P261 | `get` and `scan` of a whole store show keys, windows and values as the job wrote them, or exit with 2. | operations: Looking at state | Each partition has its own offset. | held | emissions. A key-value store was compared whole, and windows only for one key. The job was stopped | `2531ec0b` |
| P262 | A Streams clone's changelogs have its rows, so it can go back to RocksDB, and be rebuilt and verified. | snapshots: Rolling back | Not with `--never-on-rocksdb`. | held | sequences, emissions | `8e418ef8` |
| P263 | A clone can be finished after its job was started too early. | snapshots; the job's error | | held | sequences. It was broken on `49f3edf2` | `8e418ef8` |
| P264 | A `clone` that was paused changes no row when it wakes. | guarantees: top | | held | sequences. A real `clone` was paused at four moments | `3bec9320` |

## X. Flink's names, the audit log and installing

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P265 | A second Flink job with a running job's name fails at its start, and the first goes on. | flink: Settings | One that owns a checkpoint keeps trying instead. | held | Flink's audit. By the code, a job that waits gets the name if the first restarts meanwhile, or its primary does | `04057e78` |
| P266 | The prefetch for a sync operator changes no answer. | flink | It calls the key selector twice. | held | Flink's audit, whose prefetches were not counted. In the first round also a job with far more state than memory | `2531ec0b` |
| P267 | A TaskManager reads from a warm standby in its own zone. | flink: Settings | | held | Java tests | `c1b0c904` |
| P268 | The audit log has each administrative act, failed login and denied request, at any level, and no key, value or token. Warnings are bounded. | security: The audit log | Not `reset-placement` or `position`. | held | cases, at the levels `error` and `trace`. Keys and tokens were searched for, and not values. Not an import, an upgrade, a format or a compaction limit | `2531ec0b` |
| P269 | The planner gives no more tasks to a node that stalls its writers, or still downloads its files. | the changelog | | not checked | | |
| P270 | The Helm chart, the dashboard and `scripts/release` work as the manual says. | installing | No container has run, and no Grafana. | held | `scripts/check-chart`. Not the dashboard or `scripts/release` | `c455b524` |

## Y. Restarts in turn, Flink's sweep and large answers

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P271 | A whole zone, or two nodes that share a task, can restart together, and no request fails. | operations: Adding | They keep their addresses. An external scan may fail, as in P61. | held | histories, on six nodes. Each restart took under 14 s in the first round | `9f79eec5` |
| P272 | A rolling restart copies nothing. After disks are lost, standbys take tasks from the nodes that have most to download. | the changelog | | held | cases. Only the restart, which fetched 0.3 MB of 96 | `3bec9320` |
| P273 | No sweep releases a snapshot of a Flink checkpoint that is retained or can still complete. | flink: Checkpoints | Its folder is not moved. | held | Flink's audit | `c1b0c904` |
| P274 | A Flink savepoint can be moved and copied, and each copy stands alone. | flink: Savepoints | Not with `tidemark.native-savepoints: snapshot`. | held | Java tests | `c1b0c904` |
| P275 | Large answers that are sent without a copy are right. | guarantees: 3 | | held | histories, cases, with values of up to 8 MiB | `04057e78` |
| P276 | A wait for the CPU is not taken for a hung disk. | the watchdog's source | | held | cases. Nodes were frozen for 3 to 35 s while they read | `3bec9320` |
| P277 | A broker that wakes from a pause does not make a Streams open say that records are lost. | the changelog | It must learn within 10 s that it was deposed. | held | sequences, on real brokers. Beyond the limit it stops: find 2 | `a87db744` |

## Z. Deposed leaders, back-pressure and reloads

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P278 | With `exactly_once_v2`, a task that a deposed leader let start with old rows commits no write to that store. | the changelog | | held | sequences, on real brokers | `a87db744` |
| P279 | A commit that meets the broker's timeout of its transaction ends no stream thread. | the changelog | | held | Java tests | `c1b0c904` |
| P280 | A node that stops reading a job's streams goes on with them, whatever that job's other callers do. | ARCHITECTURE.md | | held | cases. Flooding callers were frozen and killed, and so were nodes | `c1b0c904` |
| P281 | Rows that are reloaded from the hot set change no answer. | the changelog; guarantees: What else | | held | histories, cases, with about 2,000 reloads | `c1b0c904` |
| P282 | After a move, a Streams store's `Position` is its task's last committed input. | kafka-streams: Where answers differ | | held | Java tests | `c1b0c904` |
| P283 | New standbys go to nodes that have room, and a node without a disk gets its slots back after a freeze. | the changelog | | not checked | | |

## Bundles, the migration, families and splits

| | promise | source | stated limit | verdict | checked by | commit |
| --- | --- | --- | --- | --- | --- | --- |
| P284 | The migration keeps every row, offset, epoch and snapshot, while jobs run on their old clients. Nodes may be killed at any point, and an old node that wakes changes nothing. | upgrading | Reads and writes wait. | held | histories, cases. Only from format 3 | `00d922a1` |
| P285 | Without `--upgrade-to-format 4` a node changes nothing in an old bucket. Afterwards no old node joins. | upgrading | | held | cases | `bbc33685` |
| P286 | Backups and Flink's checkpoints of earlier releases restore as they are. | upgrading | | held | cases. Only those of 30b3ca48 | `243ee0d7` |
| P287 | Any one copy of a bundle may be corrupt or lost, and no reader notices. | repair | | held | histories | `00d922a1` |
| P288 | A node replaces a bad copy: a missing one within ten minutes, a corrupt one within a day, and either when `verify` asks. | repair | | held | cases. Only by `verify` | `bbc33685` |
| P289 | `give-up-bundle` lists the partitions that are lost, and the others go on as they were. | repair | One of which no object tells looks dropped. | held | cases | `bbc33685` |
| P290 | A dropped store's bytes leave the bucket within 65 minutes. | guarantees: What else | Its snapshots keep theirs. | not checked | | |
| P291 | A family's member is read and written as any store is, and has its own retention. | rust-client: Families | | held | a model, under the recorder's faults | `00d922a1` |
| P292 | A split's job starts with all the rows and input positions at which the old one stopped, or its stores do not open. The command may be killed and run again. | guarantees: Snapshots; split | Each half has its own stream time. | held | a comparison with RocksDB, cases. It was broken before `8017cda7` | `243ee0d7` |
| P293 | Flink's values, maps and timers take keys of any length. | flink | Lists do not. | held | a comparison with the heap backend. Not timers | `243ee0d7` |

## The twelfth check

It covers the promises that had never been checked, the durable offset after a restore by hand, Flink's aborts, the planner's fixes, back-pressure and nodes without a disk. The checker wrote none of that code.
[Earlier checks](promise-check.md) have their own file. Directed cases ran on `3bec9320`, a full round on `04057e78`, and a last one on `c1b0c904`. The load was 40 to 550 on 32 cores.

**A deposed Kafka leader made a Streams job commit wrong output, as it does on RocksDB. That is mended only in part. No run under random faults lost an update or gave a wrong answer.**

The recorder was its first version, so only the simulation checked P201 to P206. Its checker caught its 12 planted violations.

| run | on `04057e78` | on `c1b0c904` |
| --- | --- | --- |
| histories | 14 held, with 110 faults: 12201 to 12210, and 12570 to 12573 | 11 held, most on nodes without a disk: 12550 to 12559, and 12574, which had 774 reloads |
| chaos | 4 held, with 3.9 million operations: 12220, 12222, 12223, 12225 | 2 held: 12560, 12562 |
| `scripts/upgrade` from 0.1.0 | held: 12221 | held: 12561 |
| sequences, while nodes, format and library are upgraded from 0.1.0 under faults | all 146,400 outputs right | all 151,400 right |
| the audit: `exactly_once_v2`, three brokers, `at_least_once` | held: 12230, 12232, 12233. So did 12235, from the library of 0.1.0 | held: 12530, 12532, 12533 |
| the comparison | held: 12234 | **12534 failed:** find 8 |
| Flink's audit | held, with 1.2 million payments: 12240 | 12540 went through all its 26 rounds of faults, but our time limit ended it before its last checks. The short 12541 held |
| Flink's SQL | nine queries equal RocksDB's | |
| Kafka chaos | no verdict: the brokers of 12224 did not start in time | no verdict for 12524: a broker took over a minute to be in sync again. 12526 held |
| `scripts/mutants` | all 60 caught | 10 were repeated, and caught. One first met a stale build of ours, and ran again |
| the simulation | 250 seeds passed | 8,500 seeds passed: 4,000 plain, 2,000 of streams, 1,500 with trims and 1,000 with snapshots |
| cases | 8 held | 5 held |

The recorder and Kafka chaos kept their client of `04057e78`, whose code has not changed since. Kafka chaos 12001 held on `3bec9320`, with 540,088 inputs. Flink's audit 12002 held on `3d46e35f`, with checkpoints that time out after 1.5 s.
Of the simulation, 2,000 seeds passed on `c455b524`, and 2 of 4,000 failed on the code of `19d747d2`: finds 6 and 7. Runs that a newer commit overtook were stopped, and are not counted.

### What it found

1. **A deposed leader lets a Streams task start with old rows.** A changelog's leader was cut off from Kafka's controller, while clients still reached it. The owner committed 1,000 more records through the new leader.
   Then the owner and the node were killed. The next open got the old end, and its task committed 99 wrong outputs. `verify` passed afterwards, so only the job's own check showed it.
   With admin clients that start at that broker, it hit 1 job of 5, and 5 of 5 on RocksDB. After [the fix](../CHANGELOG.md#fixed), 3 jobs of 8 met the old end, and none committed a wrong output.
   **Open for a transaction that only reads the store, and by the code for `at_least_once`:** `DeposedLeaderTest`. Of 72 opens by Rust tasks, 26 met the fault and failed with `Reopen` or `Retry`, and the others were right.
   Our first seven runs showed nothing, since the broker had learned the controller's own address and went round the cut.
2. **If that leader answers for over 10 s, the job stops,** and is wrongly advised to drop the store. One of those three jobs did. Open: `aLeaderThatStaysCutOffStopsTheJob`.
3. **A wrapper could hide Kafka's producer behind another one,** and the job started with its guard on the wrong producer. Mended, unless that other one has transactions too.
4. **After an outage of storage, the last node to retry was blamed for its uploads.** With all tasks writing, tasks moved after 3 outages of 6. Mended: after none of 12.
5. **A small disk lost its hot chunks once.** 4,000 hot reads cost 461 GETs when cold, and none when warm. While all 200 MB were rewritten, one round cost 412. The case ran once. Open, with no test.
6. **An idle task still moved late,** in seed 1204041528 on the code of `19d747d2`. That costs only requests. It passes on the next commit, which moves no slot for its size while all tasks are idle.
7. **Seed 1204043745 fails with "good input refused",** also on `c455b524` and `c1b0c904`. Its workload leaps 599 ms past the simulated clock, and the client rightly refuses that write. The simulation is wrong, and is not mended.
8. **The comparison's job did not catch up within five minutes** after its move to Tidemark, so its output was not compared. It was still committing, but transactions were timing out. It shared eight cores with the simulation and an audit.
   With fewer runs on those cores, the same seed caught up in four minutes, and its output equalled RocksDB's. Another seed took 82 s on `04057e78`, on any cores. We suspect the machine, but have not ruled out a regression.

Four cases expected the wrong thing at first. One wrote in `close` of a task that had never had a record, which throws on RocksDB too. One gave the owner a cache of 1 MiB, which loaded no filter.
One wanted a wrapper with two producers to start, which is refused. One wanted `Fenced` from a task that `position` had fenced in a commit, which said `Reopen`.

### The tests that were changed

One is a little looser than on `009a9c60`: the last.

| change | verdict |
| --- | --- |
| Flink's audit fails again on any snapshot that is left. | Stricter. It is as before it was eased. |
| `SweepTest` plays the JobManager through the real storage. | Stricter. Two expected failures must now pass, and two new ones are for a JobManager's crash. |
| The 80 seeds with half-working nodes need no longer find a node's storage slow. 20 new seeds must. | As strict. The 80 and their checks are unchanged. That verdict is no longer required beside other half-working faults. |
| The test of unread reports adds streams until 1 MiB waits. | As strict: the same condition and assertions. |
| Two tests of a full quota read their refusals. | As strict, and each refusal is checked. |
| Chaos, the fuzzer and the node's tests describe from memory. `status` shows `unflushed`. | As strict: they make the call that they made before. So chaos does not check the new `describe`. The recorder does. |
| The mutants `idle-tasks-move-late` and `overtaken-rebuild-says-corrupt`, and the tests of uploads | They follow the code, and the mutants are caught. |
| The test that `status` stops naming a mended object waits until each node has the newest placement. | The same assertion, but a node may now name the object until it has seen that placement. |

### What it did not reach

- 11,500 of the 20,000 fresh seeds on the last commit, for lack of cores. None there had backups, filters or slow nodes.
- `69b8ad6b`, which came after all runs, and was only read.
- Full size and full rate: P11 and P13.
- An upgrade of a Rust job on Kafka. The Rust job of `scripts/upgrade` has the log's stand-in.
- Flink's SQL under faults, a restore that changes a TTL or a serializer, and any Kafka or Flink but the default versions.
- Backups and restores by command on real processes, and emissions.
- A hung disk, a power cut, full nodes, several machines, and real cloud storage.
