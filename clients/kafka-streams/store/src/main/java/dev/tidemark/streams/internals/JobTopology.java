package dev.tidemark.streams.internals;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.streams.TopologyDescription;
import org.apache.kafka.streams.processor.internals.InternalTopologyBuilder;
import org.apache.kafka.streams.processor.internals.TopologyMetadata;

/**
 * The topics that a job reads, writes and logs to. Each open declares them, since their names alone
 * do not tell {@code tidemark snapshot create} whether a clone would have all that it needs.
 * External readers learn from it when windows expire.
 */
public final class JobTopology {
  private final InternalTopologyBuilder builder;
  private final boolean isTransactional;

  /** The subtopologies that pick a topic for each record. */
  private final Set<TopologyMetadata.Subtopology> choosingOutputs;

  private final Set<String> globalInputs = new TreeSet<>();

  /**
   * What is declared of a store in Tidemark.
   *
   * @param shownForMs see {@link JobTopology#shownForMs}
   */
  public record Store(long shownForMs, Wire.SplitRule splitRule) {
    private static final Store LOCAL = new Store(0, Wire.SplitRule.getDefaultInstance());
  }

  /** By changelog. */
  private final Map<String, Store> stores;

  public JobTopology(
      InternalTopologyBuilder builder, boolean isTransactional, Map<String, Store> stores) {
    this.stores = stores;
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

  /** By name, among all topics through which Streams sends records from task to task. */
  public Optional<String> firstRepartitionTopic() {
    return builder.subtopologyToTopicsInfo().values().stream()
        .flatMap(topics -> topics.repartitionSourceTopics.keySet().stream())
        .min(String::compareTo);
  }

  /** With the topics that its patterns match now. Sorted, so that all instances say the same. */
  public ByteString declaration() {
    var job = Wire.Topology.newBuilder().setIsTransactional(isTransactional).setCanPause(true);
    job.addAllGlobalInputs(globalInputs);
    job.setReadsByPattern(TopologyInternals.readsByPattern(builder));
    builder
        .subtopologyToTopicsInfo()
        .forEach(
            (id, topics) -> {
              var changelogs = new TreeSet<>(topics.stateChangelogTopics.keySet());
              var own =
                  changelogs.stream().map(it -> stores.getOrDefault(it, Store.LOCAL)).toList();
              job.addSubtopologiesBuilder()
                  .addAllChangelogs(changelogs)
                  .addAllShownForMs(own.stream().map(Store::shownForMs).toList())
                  .addAllSplitRules(own.stream().map(Store::splitRule).toList())
                  .addAllInputs(new TreeSet<>(topics.sourceTopics))
                  .addAllInternalInputs(new TreeSet<>(topics.repartitionSourceTopics.keySet()))
                  .addAllOutputs(new TreeSet<>(topics.sinkTopics))
                  .setChoosesOutputs(choosingOutputs.contains(id));
            });
    return job.build().toByteString();
  }

  /**
   * For how much stream time the job shows a window or a session of this {@code changelog}. It is 0
   * if the {@code declaration} does not say.
   */
  public static long shownForMs(ByteString declaration, String changelog) {
    try {
      for (var part : Wire.Topology.parseFrom(declaration).getSubtopologiesList()) {
        int at = part.getChangelogsList().indexOf(changelog);
        if (at >= 0 && at < part.getShownForMsCount()) {
          return part.getShownForMs(at);
        }
      }
      return 0;
    } catch (InvalidProtocolBufferException e) {
      throw Failure.malformed("its job's topology cannot be parsed");
    }
  }
}
