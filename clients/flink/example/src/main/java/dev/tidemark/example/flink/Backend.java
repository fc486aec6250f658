package dev.tidemark.example.flink;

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
