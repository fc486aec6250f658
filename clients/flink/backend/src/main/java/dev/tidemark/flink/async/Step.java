package dev.tidemark.flink.async;

import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.client.Row;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** What is left to do of a request. All steps run on the task's thread. */
interface Step {
  /** Returns the next step. */
  Step run();

  /** Goes as far as memory allows. Returns {@link Done} or {@link Miss}. */
  static Step runAll(Step step) {
    while (!(step instanceof Done || step instanceof Miss)) {
      step = step.run();
    }
    return step;
  }

  /** The request's result. */
  record Done(Object result) implements Step {
    static final Done VOID = new Done(null);

    @Override
    public Step run() {
      return this;
    }
  }

  /**
   * Needs a node. {@code ask} adds the read to a batch, and gives the step that takes its answer.
   */
  record Miss(Function<ReadBatch, Step> ask) implements Step {
    @Override
    public Step run() {
      return this;
    }
  }

  static Step write(Runnable write) {
    return () -> {
      write.run();
      return Done.VOID;
    };
  }

  /**
   * {@code next} gets the row's value as it is stored, or null. A read that its batch had no room
   * for starts anew.
   *
   * @param known gives the row, or null if that needs a node
   * @param flushed gives the partition to ask then
   */
  static Step get(
      Supplier<Row> known, Supplier<Partition> flushed, byte[] key, Function<byte[], Step> next) {
    return () -> {
      var row = known.get();
      if (row != null) {
        return next.apply(row.value);
      }
      var partition = flushed.get();
      return new Miss(
          reads -> {
            var value = reads.get(partition, key);
            return () ->
                value.isAnswered() ? next.apply(value.get()) : get(known, flushed, key, next);
          });
    };
  }

  /** The same for a page. {@code next} gets at least one row, unless the range has none. */
  static Step page(
      BiFunction<Range, Integer, ReadBatch.Page> known,
      Supplier<Partition> flushed,
      Range range,
      int limit,
      Function<ReadBatch.Page, Step> next) {
    return () -> {
      var first = known.apply(range, limit);
      if (first != null) {
        return next.apply(first);
      }
      var partition = flushed.get();
      return new Miss(
          reads -> {
            var answer = reads.range(partition, range, false, limit);
            return () -> {
              var page = answer.get();
              boolean isAnswered = !page.rows().isEmpty() || page.rest() == null;
              return isAnswered ? next.apply(page) : page(known, flushed, page.rest(), limit, next);
            };
          });
    };
  }
}
