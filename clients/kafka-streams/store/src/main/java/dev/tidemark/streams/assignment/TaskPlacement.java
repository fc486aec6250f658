package dev.tidemark.streams.assignment;

import static java.util.Comparator.comparing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives tasks to instances, so that each instance reads from few nodes. No I/O.
 *
 * <p>It is a transportation problem: a table of how many tasks of each primary each instance has. A
 * table without cycles has fewer pairs of an instance and a primary than there are instances and
 * primaries together. So tasks move only to even out the load, to reach their primary's zone, or to
 * cancel a cycle.
 */
public final class TaskPlacement {
  public static final int NONE = -1;

  /** {@code zone} is null if it is unknown. */
  public record Primary(String address, String zone) {}

  /** {@code previous} is the index of the instance that has it, or {@link #NONE}. */
  public record Task(Primary primary, int previous) {}

  /** {@code otherTasks} breaks ties between instances. {@code zone} may be null. */
  public record Instance(int threads, int otherTasks, String zone) {}

  private record Pair(int instance, int primary) {}

  private final List<Task> tasks;
  private final List<Instance> instances;
  private final List<Primary> primaries;
  private final List<Pair> pairs = new ArrayList<>();

  /** By instance, and then by primary. */
  private final int[][] counts;

  /** How many more tasks each instance is due. */
  private final int[] due;

  /** How many of each primary's tasks have no instance yet. */
  private final int[] unplaced;

  private TaskPlacement(List<Task> tasks, List<Instance> instances) {
    this.tasks = tasks;
    this.instances = instances;
    primaries = tasks.stream().map(Task::primary).distinct().toList();
    counts = new int[instances.size()][primaries.size()];
    due = new int[instances.size()];
    unplaced = new int[primaries.size()];
    for (int instance = 0; instance < instances.size(); instance++) {
      for (int primary = 0; primary < primaries.size(); primary++) {
        pairs.add(new Pair(instance, primary));
      }
    }
  }

  /**
   * The index of each task's instance. An instance keeps its earlier tasks before its later. Unless
   * it {@code regroups}, tasks move only to even out the load.
   */
  public static int[] place(List<Task> tasks, List<Instance> instances, boolean regroups) {
    var placement = new TaskPlacement(tasks, instances);
    placement.keepPrevious();
    placement.fill();
    if (regroups) {
      placement.bringIntoZones();
      placement.cancelCycles();
    }
    return placement.chooseTasks();
  }

  /** Shares the tasks out by threads. An instance with too many gives up its rarest primaries. */
  private void keepPrevious() {
    for (var task : tasks) {
      int primary = primaries.indexOf(task.primary);
      unplaced[primary]++;
      if (task.previous != NONE) {
        add(new Pair(task.previous, primary), 1);
      }
    }
    int[] shares = new int[instances.size()];
    Comparator<Integer> mostDeserving =
        comparing((Integer at) -> (shares[at] + 1.0) / instances.get(at).threads)
            .thenComparing(at -> due[at] >= 0)
            .thenComparing(at -> instances.get(at).otherTasks);
    for (int task = 0; task < tasks.size(); task++) {
      int next = IntStream.range(0, shares.length).boxed().min(mostDeserving).orElseThrow();
      shares[next]++;
      due[next]++;
    }
    var leastWanted = comparing(this::isInZone).thenComparing(this::count);
    for (var pair : pairs.stream().sorted(leastWanted).toList()) {
      add(pair, Math.max(Math.min(0, due[pair.instance]), -count(pair)));
    }
  }

  /** Greedy: each step fills an instance, or places all the rest of a primary's tasks. */
  private void fill() {
    var best =
        comparing(this::isInZone).thenComparing(pair -> count(pair) > 0).thenComparing(this::room);
    while (IntStream.of(unplaced).sum() > 0) {
      var pair = pairs.stream().filter(it -> room(it) > 0).max(best).orElseThrow();
      add(pair, room(pair));
    }
  }

  /** Two instances exchange tasks from other zones, if that brings those of one into their own. */
  private void bringIntoZones() {
    var strays = new ArrayDeque<>(pairs.stream().filter(this::hasStrays).toList());
    var all = new ArrayList<>(strays);
    while (!strays.isEmpty()) {
      var one = strays.poll();
      for (int at = 0; at < all.size() && count(one) > 0; at++) {
        var other = all.get(at);
        var home = new Pair(other.instance, one.primary);
        if (count(other) > 0 && isInZone(home)) {
          var exchanged = new Pair(one.instance, other.primary);
          int moved = Math.min(count(one), count(other));
          List.of(one, other).forEach(pair -> add(pair, -moved));
          List.of(home, exchanged).forEach(pair -> add(pair, moved));
          if (hasStrays(exchanged)) {
            strays.add(exchanged);
            all.add(exchanged);
          }
        }
      }
    }
  }

  private boolean hasStrays(Pair pair) {
    return count(pair) > 0 && !isInZone(pair);
  }

  /**
   * Takes tasks from every other pair of a cycle and gives them to the pairs between, until one is
   * empty. Of the two directions it takes the one towards instances' own zones, or else the
   * shorter.
   */
  private void cancelCycles() {
    for (var cycle = findCycle(); cycle != null; cycle = findCycle()) {
      var even = everyOther(cycle, 0);
      var odd = everyOther(cycle, 1);
      Comparator<List<Pair>> cheapest =
          comparing((List<Pair> side) -> side.stream().filter(this::isInZone).count())
              .thenComparing(this::leastCount);
      int moved = cheapest.compare(even, odd) <= 0 ? leastCount(even) : -leastCount(odd);
      even.forEach(pair -> add(pair, -moved));
      odd.forEach(pair -> add(pair, moved));
    }
  }

  private static List<Pair> everyOther(List<Pair> cycle, int first) {
    return IntStream.range(0, cycle.size() / 2).mapToObj(at -> cycle.get(2 * at + first)).toList();
  }

  private int leastCount(List<Pair> side) {
    return side.stream().mapToInt(this::count).min().orElseThrow();
  }

  /** Null if there is none. A pair joins the forest unless the forest connects its ends already. */
  private List<Pair> findCycle() {
    var forest = new ArrayList<Pair>();
    for (var pair : pairs.stream().filter(it -> count(it) > 0).toList()) {
      var cycle = new ArrayList<>(List.of(pair));
      if (close(cycle, forest)) {
        return cycle;
      }
      forest.add(pair);
    }
    return null;
  }

  /** Depth-first search. The path goes on by an instance and by a primary in turn. */
  private static boolean close(List<Pair> path, List<Pair> forest) {
    var last = path.get(path.size() - 1);
    boolean byInstance = path.size() % 2 == 1;
    if (!byInstance && last.primary == path.get(0).primary) {
      return true;
    }
    for (var next : forest) {
      boolean joins = byInstance ? next.instance == last.instance : next.primary == last.primary;
      if (joins && next != last) {
        path.add(next);
        if (close(path, forest)) {
          return true;
        }
        path.remove(path.size() - 1);
      }
    }
    return false;
  }

  private int[] chooseTasks() {
    int[] chosen = new int[tasks.size()];
    for (int at = 0; at < chosen.length; at++) {
      chosen[at] = take(tasks.get(at), tasks.get(at).previous);
    }
    for (int at = 0; at < chosen.length; at++) {
      for (int instance = 0; chosen[at] == NONE; instance++) {
        chosen[at] = take(tasks.get(at), instance);
      }
    }
    return chosen;
  }

  /** {@code instance}, if the table has another task of this primary there. */
  private int take(Task task, int instance) {
    int primary = primaries.indexOf(task.primary);
    if (instance == NONE || counts[instance][primary] == 0) {
      return NONE;
    }
    counts[instance][primary]--;
    return instance;
  }

  private void add(Pair pair, int more) {
    counts[pair.instance][pair.primary] += more;
    due[pair.instance] -= more;
    unplaced[pair.primary] -= more;
  }

  private int count(Pair pair) {
    return counts[pair.instance][pair.primary];
  }

  private int room(Pair pair) {
    return Math.min(due[pair.instance], unplaced[pair.primary]);
  }

  private boolean isInZone(Pair pair) {
    var zone = instances.get(pair.instance).zone;
    return zone != null && zone.equals(primaries.get(pair.primary).zone);
  }
}
