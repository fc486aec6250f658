package dev.tidemark.streams.rows;

import dev.tidemark.client.Wire.SplitRule;
import dev.tidemark.client.Wire.SplitRule.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigException;

/**
 * Where {@code tidemark split} is to send each store's rows. Streams' own operators have their
 * rules, and the job names those of its other stores. The command checks each rule against every
 * row.
 */
public final class SplitRules {
  public static final String SETTING = "tidemark.split.rules";

  private static final Pattern NAMED =
      Pattern.compile(
          "(?i)([\\w.-]+)\\s*=\\s*(both|one|key)\\s*(?:(?<=key)\\[(-?\\d{1,5})?:(-?\\d{1,5})?])?");
  private static final Pattern SUBSCRIPTIONS =
      Pattern.compile(".*-subscription-store|KTABLE-FK-JOIN-SUBSCRIPTION-STATE-STORE-\\d+");
  private static final Pattern UNJOINED =
      Pattern.compile(".*-(outer|left)-shared-join-store|KSTREAM-OUTERSHARED-\\d+-store");

  /** The key of a record that waits in a left or outer join follows its time and its side. */
  private static final int UNJOINED_PREFIX_BYTES = Long.BYTES + 1;

  private SplitRules() {}

  /** By store, from the words of the {@link #SETTING}. */
  public static Map<String, SplitRule> named(List<String> words) {
    var rules = new HashMap<String, SplitRule>();
    for (String word : words.stream().filter(it -> !it.isBlank()).toList()) {
      var parts = NAMED.matcher(word.strip());
      if (!parts.matches() || rules.containsKey(parts.group(1))) {
        throw new ConfigException(
            SETTING,
            word,
            "name each store once, as STORE=key, STORE=key[FROM:TO], STORE=both or STORE=one");
      }
      var rule = SplitRule.newBuilder().setIsNamed(true);
      rule.setKind(Kind.valueOf(parts.group(2).toUpperCase(Locale.ROOT)));
      rule.setKeyStart(bound(parts.group(3))).setKeyEnd(bound(parts.group(4)));
      rules.put(parts.group(1), rule.build());
    }
    return rules;
  }

  private static int bound(String text) {
    return text == null ? 0 : Integer.parseInt(text);
  }

  /** For the buffer of a {@code suppress()}, whose keys end with so many bytes of their window. */
  public static SplitRule ofBuffer(int windowBytes) {
    return SplitRule.newBuilder().setKind(Kind.KEY).setKeyEnd(-windowBytes).build();
  }

  /** For any other store that the job has not named. */
  public static SplitRule of(StoreSpec store) {
    var rule = SplitRule.newBuilder().setKind(store.isOfDsl() ? Kind.KEY : Kind.UNKNOWN);
    if (store.isOfDsl() && store.layout() == RowLayout.KEY_VALUE) {
      if (SUBSCRIPTIONS.matcher(store.name()).matches()) {
        rule.setKind(Kind.SUBSCRIPTION);
      } else if (UNJOINED.matcher(store.name()).matches()) {
        rule.setKeyStart(UNJOINED_PREFIX_BYTES);
      }
    }
    return rule.build();
  }
}
