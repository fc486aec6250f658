package dev.tidemark.streams.keyrules;

import static dev.tidemark.streams.keyrules.Constants.EXAMPLES_PER_SEARCH;
import static dev.tidemark.streams.keyrules.Constants.MAX_EXAMPLES;
import static dev.tidemark.streams.keyrules.Constants.MAX_MISSES_PER_SEARCH;
import static dev.tidemark.streams.keyrules.Constants.MAX_RULES;
import static dev.tidemark.streams.keyrules.Constants.MISSES_TO_ADOPT_RULE;
import static dev.tidemark.streams.keyrules.Constants.STEPS_PER_SEARCH;

import dev.tidemark.client.Row;
import dev.tidemark.streams.keyrules.KeyRule.Input;
import dev.tidemark.streams.keyrules.RuleSearch.Example;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The rules by which the records of one topic need one store's keys, learned from reads that
 * waited. No I/O.
 *
 * @param <S> names a store whose rows a chained key may come from
 */
public final class KeyRules<S> {
  private static final KeyRule RECORD_KEY =
      new KeyRule(
          List.of(
              new KeyRule.Field(
                  KeyRule.Own.KEY, new FieldLocator.Offset(0), new FieldReader.Rest(0))));

  /** A read that waited, and the rows that its record may have read before. */
  public record Miss<S>(
      ConsumerRecord<byte[], byte[]> record, byte[] key, Map<S, List<Row>> rows) {}

  /** A rule in use. */
  public static final class Adopted<S> {
    public KeyRule rule;

    /** Null unless it is chained. */
    public final S origin;

    /** What it was found from. A rule that replaces it must fit these too. */
    private final List<Example> examples;

    /** It has given a key that was then read, since {@link #dropUnused}. */
    public boolean isUsed = true;

    private Adopted(KeyRule rule, S origin, List<Example> examples) {
      this.rule = rule;
      this.origin = origin;
      this.examples = examples;
    }
  }

  public final List<Adopted<S>> adopted = new ArrayList<>();

  private final boolean isPrefix;
  private final WorkBudget allSearches;
  private final List<Miss<S>> misses = new ArrayList<>();
  private final Random random = new Random(0);

  /** It rises with each search that fails, so that a key which no rule gives costs little. */
  private int missesPerSearch = 1;

  private int missesSinceSearch;

  /** {@code isPrefix} says that a key is what a range's ends share, and a rule gives its start. */
  public KeyRules(boolean isPrefix) {
    this(isPrefix, new WorkBudget(Long.MAX_VALUE));
  }

  /** The same, but it does not search while {@code allSearches} is spent. */
  public KeyRules(boolean isPrefix, WorkBudget allSearches) {
    this.isPrefix = isPrefix;
    this.allSearches = allSearches;
  }

  /** For keys that are not likely to have a rule. */
  public void searchSeldom() {
    missesPerSearch = MAX_MISSES_PER_SEARCH;
  }

  /** Whether a rule that gives {@code given} would have spared a read of {@code key} its wait. */
  public boolean covers(byte[] given, byte[] key) {
    return given != null && (isPrefix ? KeyRule.matches(key, 0, given) : Arrays.equals(given, key));
  }

  /** Notes a miss that no rule covers. Returns whether the rules have changed. */
  public boolean learn(Miss<S> miss) {
    if (!isPrefix && Arrays.equals(miss.record.key(), miss.key)) {
      // As in all of the DSL's aggregations and joins.
      adopt(new Adopted<>(RECORD_KEY, null, new ArrayList<>()));
      return true;
    }
    if (misses.size() == MAX_EXAMPLES) {
      misses.remove(0);
    }
    misses.add(Excerpts.of(miss));
    if (misses.size() < MISSES_TO_ADOPT_RULE
        || allSearches.isSpent()
        || ++missesSinceSearch < missesPerSearch) {
      return false;
    }
    missesSinceSearch = 0;
    var sample = new ArrayList<>(misses);
    Collections.shuffle(sample, random);
    boolean hasLearned = search(sample.subList(0, EXAMPLES_PER_SEARCH));
    missesPerSearch = hasLearned ? 1 : Math.min(missesPerSearch + 1, MAX_MISSES_PER_SEARCH);
    return hasLearned;
  }

  /** A rule that holds only for some records is widened, since each further one costs fetches. */
  private boolean search(List<Miss<S>> sample) {
    var budget = allSearches.part(STEPS_PER_SEARCH);
    for (var old : adopted) {
      var examples = examples(sample, old.origin);
      examples.addAll(old.examples);
      var rule = old.examples.isEmpty() ? null : proven(examples, old.origin, budget.half());
      if (rule != null) {
        old.rule = rule;
        old.examples.addAll(0, examples.subList(0, sample.size()));
        old.examples
            .subList(Math.min(old.examples.size(), MAX_EXAMPLES), old.examples.size())
            .clear();
        return true;
      }
    }
    var origins = new ArrayList<S>(sample.get(0).rows.keySet());
    origins.add(0, null);
    for (var origin : origins) {
      var examples = examples(sample, origin);
      var rule = proven(examples, origin, budget.half());
      if (rule != null) {
        adopt(new Adopted<>(rule, rule.isChained() ? origin : null, examples));
        return true;
      }
    }
    return false;
  }

  /** Which of several rows a key came from is guessed. */
  private List<Example> examples(List<Miss<S>> sample, S origin) {
    var examples = new ArrayList<Example>();
    for (var miss : sample) {
      var inputs = inputs(miss, origin);
      examples.add(new Example(inputs.get(random.nextInt(inputs.size())), miss.key));
    }
    return examples;
  }

  private List<Input> inputs(Miss<S> miss, S origin) {
    var rows = origin == null ? null : miss.rows.get(origin);
    return rows == null || rows.isEmpty()
        ? List.of(new Input(miss.record, null))
        : rows.stream().map(row -> new Input(miss.record, row)).toList();
  }

  /** A rule for these examples that covers enough of the misses, which it removes. Or else null. */
  private KeyRule proven(List<Example> examples, S origin, WorkBudget budget) {
    var rule = RuleSearch.find(examples, isPrefix, budget);
    if (rule == null) {
      return null;
    }
    var rest = new ArrayList<>(misses);
    rest.removeIf(
        miss -> inputs(miss, origin).stream().anyMatch(it -> covers(rule.apply(it), miss.key)));
    if (misses.size() - rest.size() < MISSES_TO_ADOPT_RULE) {
      return null;
    }
    misses.clear();
    misses.addAll(rest);
    return rule;
  }

  private void adopt(Adopted<S> rule) {
    if (adopted.size() == MAX_RULES) {
      adopted.remove(adopted.stream().filter(it -> !it.isUsed).findFirst().orElse(adopted.get(0)));
    }
    adopted.add(rule);
  }

  /** Drops the rules that have not been used since the last call, unless none has. */
  public void dropUnused() {
    if (adopted.stream().anyMatch(it -> it.isUsed)) {
      adopted.removeIf(it -> !it.isUsed);
    }
    adopted.forEach(it -> it.isUsed = false);
  }
}
