package dev.tidemark.example;

import java.util.List;
import java.util.Locale;

/** What the benchmarks compare. */
enum StoreEngine {
  ROCKSDB,
  TIDEMARK;

  /** Both, unless there is an {@code --only}. */
  static List<StoreEngine> chosen(Options options) {
    var only = options.find("only").map(name -> valueOf(name.toUpperCase(Locale.ROOT)));
    return only.map(List::of).orElse(List.of(values()));
  }

  static double median(List<Double> runs) {
    var sorted = runs.stream().sorted().toList();
    int count = sorted.size();
    return count == 0 ? Double.NaN : (sorted.get((count - 1) / 2) + sorted.get(count / 2)) / 2;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
