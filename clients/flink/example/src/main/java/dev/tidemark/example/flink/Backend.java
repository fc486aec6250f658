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

  boolean needsNodes() {
    return type.equals(FACTORY);
  }

  @Override
  public String toString() {
    return Names.of(this);
  }
}
