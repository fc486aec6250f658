package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Searches logs for planted keys, values and tokens. */
public final class Secrets {
  public static final String KEY = "planted-key-4111111111111111";
  public static final String VALUE = "planted-value-5500005555555559";
  public static final String WRONG_TOKEN = "tidemark_" + "5eca".repeat(16);

  private Secrets() {}

  /** The lines that have one of the above or {@code token}, as text, hex, base64 or numbers. */
  public static List<String> linesThatShowAny(String log, String token) {
    var forms = Stream.of(KEY, VALUE, WRONG_TOKEN, token.strip()).flatMap(Secrets::forms).toList();
    return log.lines()
        .filter(line -> forms.stream().anyMatch(line::contains))
        .map(line -> line.substring(0, Math.min(line.length(), 500)))
        .toList();
  }

  /** Of a part near its start, since a message may cut it short. */
  private static Stream<String> forms(String secret) {
    var part = secret.substring(6, 20);
    var bytes = part.getBytes(UTF_8);
    var hex = HexFormat.of().formatHex(bytes);
    var base64 =
        Stream.of(0, 1, 2)
            .map(
                from ->
                    Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, from, from + 12)));
    var numbers = Arrays.toString(bytes).replaceAll("[\\[\\]]", "");
    return Stream.concat(Stream.of(part, hex, hex.toUpperCase(Locale.ROOT), numbers), base64);
  }
}
