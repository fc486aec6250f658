package dev.tidemark.streams.internals;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Wire;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.streams.TopologyDescription;
import org.apache.kafka.streams.processor.internals.InternalTopologyBuilder;
import org.apache.kafka.streams.processor.internals.TopologyMetadata;

/**
 * The topics that a job reads, writes and logs to. Each open declares them, since their names alone
 * do not tell {@code tidemark snapshot create} whether a clone would have all that it needs.
 */
public final class JobTopology {
  private final InternalTopologyBuilder builder;
  private final boolean isTransactional;

  /** The subtopologies that pick a topic for each record. */
  private final Set<TopologyMetadata.Subtopology> choosingOutputs;

  private final Set<String> globalInputs = new TreeSet<>();

  public JobTopology(InternalTopologyBuilder builder, boolean isTransactional) {
    this.builder = builder;
    this.isTransactional = isTransactional;
    var description = builder.describe();
    description.globalStores().forEach(it -> globalInputs.addAll(it.source().topicSet()));
    choosingOutputs =
        description.subtopologies().stream()
            .filter(it -> it.nodes().stream().anyMatch(JobTopology::choosesTopic))
            .map(it -> new TopologyMetadata.Subtopology(it.id(), null))
            .collect(Collectors.toSet());
  }

  private static boolean choosesTopic(TopologyDescription.Node node) {
    return node instanceof TopologyDescription.Sink sink && sink.topic() == null;
  }

  /** With the topics that its patterns match now. Sorted, so that all instances say the same. */
  public ByteString declaration() {
    var job = Wire.Topology.newBuilder().setIsTransactional(isTransactional);
    job.addAllGlobalInputs(globalInputs);
    job.setReadsByPattern(TopologyInternals.readsByPattern(builder));
    builder
        .subtopologyToTopicsInfo()
        .forEach(
            (id, topics) ->
                job.addSubtopologiesBuilder()
                    .addAllChangelogs(new TreeSet<>(topics.stateChangelogTopics.keySet()))
                    .addAllInputs(new TreeSet<>(topics.sourceTopics))
                    .addAllInternalInputs(new TreeSet<>(topics.repartitionSourceTopics.keySet()))
                    .addAllOutputs(new TreeSet<>(topics.sinkTopics))
                    .setChoosesOutputs(choosingOutputs.contains(id)));
    return job.build().toByteString();
  }
}
