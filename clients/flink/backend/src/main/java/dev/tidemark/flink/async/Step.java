package dev.tidemark.flink.async;

import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import java.util.function.Function;

/** What is left to do of a request. All steps run on the task's thread. */
interface Step {
  /**
   * Goes as far as memory allows. Returns {@link Done}, or else adds to {@code reads} and returns
   * the step that needs their answers.
   */
  Step run(ReadBatch reads);

  /** The request's result. */
  record Done(Object result) implements Step {
    static final Done VOID = new Done(null);

    @Override
    public Step run(ReadBatch reads) {
      return this;
    }
  }

  static Step write(Runnable write) {
    return reads -> {
      write.run();
      return Done.VOID;
    };
  }

  /** {@code result} gets the row's value, or null. */
  static Step get(Partition partition, byte[] key, Function<byte[], Object> result) {
    return reads -> {
      var known = partition.readKnown(key);
      if (known != null) {
        return new Done(result.apply(known.value));
      }
      var value = reads.get(partition, key);
      return later -> new Done(result.apply(value.get()));
    };
  }

  static Step page(
      Partition partition, Range range, int limit, Function<ReadBatch.Page, Step> next) {
    return reads -> {
      var known = partition.readKnown(range, limit);
      if (known != null) {
        return next.apply(known).run(reads);
      }
      var page = reads.range(partition, range, false, limit);
      return later -> next.apply(page.get()).run(later);
    };
  }
}
