package dev.tidemark.example.flink;

import dev.tidemark.example.Options;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/** Constants as the command line spells them. */
final class Names {
  private Names() {}

  static String of(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Those that an option lists with commas between. */
  static <E extends Enum<E>> List<E> list(
      Options options, String option, Class<E> type, List<E> otherwise) {
    var known = Stream.of(type.getEnumConstants()).map(Names::of).toList();
    Function<String, E> parse =
        name -> {
          if (!known.contains(name)) {
            throw new IllegalArgumentException(
                "--%s takes some of %s, and not %s".formatted(option, known, name));
          }
          return type.getEnumConstants()[known.indexOf(name)];
        };
    return options
        .find(option)
        .map(text -> Stream.of(text.split(",")).map(parse).toList())
        .orElse(otherwise);
  }
}
