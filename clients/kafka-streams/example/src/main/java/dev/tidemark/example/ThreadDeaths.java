package dev.tidemark.example;

import java.util.ArrayList;
import java.util.List;

/**
 * The stream threads of an instance that have died. Only one cause is excused, which is Kafka's own
 * bug, and only as often as its fault was planted: two commits in a row that time out.
 */
record ThreadDeaths(int excused, List<String> others) {
  private static final String KAFKA_BUG = "to transaction while in state";

  static ThreadDeaths of(ChildProcess instance) throws Exception {
    return of(instance.output().lines().toList());
  }

  static ThreadDeaths of(List<String> output) {
    int planted = 0;
    int excused = 0;
    var others = new ArrayList<String>();
    for (String line : output) {
      planted += line.startsWith(FailingCommitProducer.SAYS_TWICE) ? 1 : 0;
      if (line.startsWith(JobInstance.DIED) && line.contains(KAFKA_BUG) && excused < planted) {
        excused++;
      } else if (line.startsWith(JobInstance.DIED)) {
        others.add(line);
      }
    }
    return new ThreadDeaths(excused, others);
  }
}
