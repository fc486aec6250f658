package dev.tidemark.streams.assignment;

import static org.apache.kafka.clients.consumer.ConsumerConfig.CLIENT_RACK_CONFIG;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.config.ConfigException;

/** An instance's availability zone, which reaches the group's leader as its consumers' rack. */
public final class InstanceZone {
  public static final String SETTING = "tidemark.zone";

  private InstanceZone() {}

  /** The main consumer's settings, with the zone as its rack. */
  public static Map<String, Object> configure(Map<String, Object> consumer) {
    var zone = normalize(consumer.get(SETTING));
    var rack = normalize(consumer.get(CLIENT_RACK_CONFIG));
    if (zone == null || zone.equals(rack)) {
      return consumer;
    }
    if (!zone.matches("[a-z0-9._-]{1,63}")) {
      throw new ConfigException(
          SETTING, zone, "a zone's name has up to 63 letters, digits, '-', '.' and '_'");
    }
    if (rack != null) {
      throw new ConfigException(
          SETTING, zone, "client.rack is " + rack + ": use one name for both, and for --zone");
    }
    var changed = new HashMap<>(consumer);
    changed.put(CLIENT_RACK_CONFIG, zone);
    return changed;
  }

  /** A zone's name as nodes spell it, or null for none. */
  public static String normalize(Object name) {
    var zone = name == null ? "" : name.toString().strip().toLowerCase(Locale.ROOT);
    return zone.isEmpty() ? null : zone;
  }
}
