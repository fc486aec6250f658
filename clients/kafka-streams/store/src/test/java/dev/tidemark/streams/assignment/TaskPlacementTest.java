package dev.tidemark.streams.assignment;

import static dev.tidemark.streams.assignment.TaskPlacement.NONE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.streams.assignment.TaskPlacement.Instance;
import dev.tidemark.streams.assignment.TaskPlacement.Primary;
import dev.tidemark.streams.assignment.TaskPlacement.Task;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskPlacementTest {
  private final Random random = new Random(1);
  private final List<Instance> instances = new ArrayList<>();
  private List<Primary> primaries;
  private int[] placed;

  private void spread(int tasks, int nodes) {
    primaries =
        random.ints(tasks, 0, nodes).mapToObj(at -> new Primary("n" + at, "z" + at % 3)).toList();
  }

  private void start(int tasks, int nodes, int instanceCount) {
    spread(tasks, nodes);
    placed = new int[tasks];
    Arrays.fill(placed, NONE);
    instances.clear();
    IntStream.range(0, instanceCount).forEach(at -> instances.add(new Instance(1, 0, null)));
  }

  /** Returns how many tasks have moved. */
  private long rebalance() {
    int[] before = placed;
    var tasks = all().mapToObj(at -> new Task(primaries.get(at), before[at])).toList();
    placed = TaskPlacement.place(tasks, instances, all().allMatch(at -> before[at] != NONE));
    return all().filter(at -> placed[at] != before[at]).count();
  }

  private IntStream all() {
    return IntStream.range(0, placed.length);
  }

  private long pairs() {
    return all().mapToObj(at -> List.of(placed[at], primaries.get(at))).distinct().count();
  }

  private long load(int instance) {
    return IntStream.of(placed).filter(at -> at == instance).count();
  }

  @Test
  void eachInstanceReadsFromAboutOneNodeAndDoesSoAgainAfterTheNodesHaveChanged() {
    start(600, 12, 150);
    rebalance();
    assertTrue(pairs() < 150 + 12, "" + pairs());
    assertEquals(0, rebalance());
    spread(600, 32);
    rebalance();
    assertTrue(pairs() < 150 + 32, "" + pairs());
    IntStream.range(0, 150).forEach(instance -> assertEquals(4, load(instance)));
  }

  @Test
  void onlyTheTasksOfAnInstanceThatLeavesMove() {
    start(600, 4, 150);
    rebalance();
    instances.remove(149);
    all().filter(at -> placed[at] == 149).forEach(at -> placed[at] = NONE);
    assertEquals(4, rebalance());
  }

  @Test
  void anInstanceThatJoinsGetsItsShareByThreads() {
    start(40, 1, 2);
    rebalance();
    instances.add(new Instance(2, 0, null));
    assertEquals(20, rebalance());
    assertArrayEquals(new long[] {10, 10, 20}, new long[] {load(0), load(1), load(2)});
  }

  @Test
  void tasksGoToInstancesInTheirPrimarysZone() {
    start(60, 1, 6);
    primaries = all().mapToObj(at -> new Primary("n" + at % 6, "z" + at % 3)).toList();
    instances.clear();
    IntStream.range(0, 6).forEach(at -> instances.add(new Instance(1, 0, "z" + at / 2)));
    rebalance();
    all().forEach(at -> assertEquals(primaries.get(at).zone(), instances.get(placed[at]).zone()));
  }

  @Test
  void runningTasksReachTheirZonesAsFarAsThoseHaveRoomAndThenRest() {
    for (int job = 0; job < 300; job++) {
      int count = 1 + random.nextInt(12);
      start(random.nextInt(90), 1 + random.nextInt(9), 0);
      random.ints(count, 0, 3).forEach(zone -> instances.add(new Instance(1, 0, "z" + zone)));
      all().forEach(at -> placed[at] = random.nextInt(count));
      rebalance();
      for (var zone : List.of("z0", "z1", "z2")) {
        IntPredicate belongs = at -> primaries.get(at).zone().equals(zone);
        IntPredicate runs = at -> instances.get(placed[at]).zone().equals(zone);
        long most = Math.min(all().filter(belongs).count(), all().filter(runs).count());
        assertEquals(most, all().filter(belongs.and(runs)).count(), "job " + job);
      }
      assertEquals(0, rebalance(), "job " + job);
    }
  }

  @Test
  void randomJobsAreBalancedAndComeToRest() {
    for (int job = 0; job < 300; job++) {
      int nodes = 1 + random.nextInt(6);
      start(random.nextInt(60), nodes, 1 + random.nextInt(12));
      all().forEach(at -> placed[at] = random.nextInt(instances.size()));
      rebalance();
      assertEquals(0, rebalance(), "job " + job);
      var loads = IntStream.range(0, instances.size()).mapToLong(this::load).summaryStatistics();
      assertTrue(loads.getMax() - loads.getMin() <= 1, "job " + job);
      assertTrue(pairs() < instances.size() + nodes, "job " + job);
    }
  }
}
