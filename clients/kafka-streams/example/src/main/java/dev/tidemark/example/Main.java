package dev.tidemark.example;

import java.util.List;
import java.util.Optional;

/** What {@code scripts/kafka-example} runs. */
public final class Main {
  private static final String HELP =
      """
      broker --dir DIR [--listen ADDR] [--also-listen PROTOCOL://ADDR] [PROPERTY=VALUE...]
          Runs a Kafka broker.
      """;

  private Main() {}

  public static void main(String[] arguments) {
    dieWithParent();
    List<String> words = List.of(arguments.length == 0 ? new String[] {"demo"} : arguments);
    List<String> rest = words.subList(1, words.size());
    try {
      switch (words.get(0)) {
        case "broker" -> Broker.run(rest);
        case "help", "--help" -> System.out.print(HELP);
        default -> throw new IllegalArgumentException("the commands are:\n" + HELP);
      }
    } catch (Throwable error) {
      error.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  /** No process outlives the harness that started it, if one did. */
  private static void dieWithParent() {
    Runnable die = () -> Runtime.getRuntime().halt(1);
    Optional.ofNullable(System.getenv("TIDEMARK_PARENT"))
        .map(pid -> ProcessHandle.of(Long.parseLong(pid)))
        .ifPresent(parent -> parent.ifPresentOrElse(alive -> alive.onExit().thenRun(die), die));
  }
}
