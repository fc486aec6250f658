package dev.tidemark.example.flink;

import dev.tidemark.example.flink.payments.AsyncApi;
import java.util.List;
import java.util.stream.Stream;

/** A state backend, and the state API that a job uses it through. */
enum Backend {
  ROCKSDB("rocksdb", false),
  FORST("forst", true),
  TIDEMARK(Backend.FACTORY, true),
  TIDEMARK_SYNC(Backend.FACTORY, false);

  private static final String FACTORY = "dev.tidemark.flink.TidemarkStateBackendFactory";

  final String type;
  final boolean isAsync;

  Backend(String type, boolean isAsync) {
    this.type = type;
    this.isAsync = isAsync;
  }

  /** Those that this version of Flink has. */
  static List<Backend> available() {
    return Stream.of(values()).filter(it -> AsyncApi.EXISTS || !it.isAsync).toList();
  }

  /** Tidemark, on async state where Flink has that. */
  static Backend preferred() {
    return AsyncApi.EXISTS ? TIDEMARK : TIDEMARK_SYNC;
  }

  /**
   * Presto's S3 client makes fewer requests than Hadoop's, but cannot upload the peers' large files
   * to the stand-in.
   */
  String checkpointDirectory() {
    return (needsNodes() ? "s3p" : "s3a") + "://flink/checkpoints";
  }

  boolean needsNodes() {
    return type.equals(FACTORY);
  }

  @Override
  public String toString() {
    return Names.of(this);
  }
}
