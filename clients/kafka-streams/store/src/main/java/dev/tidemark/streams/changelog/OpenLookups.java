package dev.tidemark.streams.changelog;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** What each store's open asks the admin client, as {@link BatchedLookup}s. */
final class OpenLookups {
  final BatchedLookup<String, TopicDescription> topics;
  final BatchedLookup<ConfigResource, Config> settings;
  final BatchedLookup<TopicPartition, Long> starts;
  final BatchedLookup<TopicPartition, Long> decidedEnds;
  final BatchedLookup<TopicPartition, Long> writtenEnds;

  /** Whether the job's group has a member of that id. */
  final BatchedLookup<String, Boolean> members;

  /** The offsets of the checkpoints' group. Null where it has none. */
  final BatchedLookup<TopicPartition, OffsetAndMetadata> notes;

  private final Supplier<Admin> admin;

  OpenLookups(
      Supplier<Admin> admin, String job, boolean usesStreamsProtocol, String checkpointGroup) {
    this.admin = admin;
    topics = new BatchedLookup<>(all -> admin.get().describeTopics(all).topicNameValues()::get);
    settings = new BatchedLookup<>(all -> admin.get().describeConfigs(all).values()::get);
    starts = offsets(OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    decidedEnds = offsets(OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    writtenEnds = offsets(OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    members =
        new BatchedLookup<>(
            all -> {
              var ids = usesStreamsProtocol ? streamsMembers(job) : classicMembers(job);
              return id -> ids.thenApply(it -> it.contains(id));
            });
    notes =
        new BatchedLookup<>(
            all -> {
              var offsets = groupOffsets(checkpointGroup, all);
              return place -> offsets.thenApply(it -> it.get(place));
            });
  }

  KafkaFuture<Map<TopicPartition, OffsetAndMetadata>> groupOffsets(
      String group, Set<TopicPartition> partitions) {
    var only = new ListConsumerGroupOffsetsSpec().topicPartitions(partitions);
    return admin
        .get()
        .listConsumerGroupOffsets(Map.of(group, only))
        .partitionsToOffsetAndMetadata();
  }

  private BatchedLookup<TopicPartition, Long> offsets(OffsetSpec spec, IsolationLevel isolation) {
    return new BatchedLookup<>(
        all -> {
          var wanted = all.stream().collect(toMap(Function.identity(), any -> spec));
          var offsets = admin.get().listOffsets(wanted, new ListOffsetsOptions(isolation));
          return partition -> offsets.partitionResult(partition).thenApply(it -> it.offset());
        });
  }

  private KafkaFuture<List<String>> streamsMembers(String job) {
    var group = admin.get().describeStreamsGroups(List.of(job)).describedGroups().get(job);
    return group.thenApply(it -> it.members().stream().map(member -> member.memberId()).toList());
  }

  private KafkaFuture<List<String>> classicMembers(String job) {
    var group = admin.get().describeConsumerGroups(List.of(job)).describedGroups().get(job);
    return group.thenApply(it -> it.members().stream().map(member -> member.consumerId()).toList());
  }
}
