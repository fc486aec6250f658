package dev.tidemark.flink;

import org.apache.flink.streaming.api.functions.source.SourceFunction;

/** Flink's simplest kind of source, whose package differs between its versions. */
@SuppressWarnings("deprecation")
public interface TestSource<T> extends SourceFunction<T> {}
