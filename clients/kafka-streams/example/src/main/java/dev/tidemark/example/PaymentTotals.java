package dev.tidemark.example;

import java.nio.ByteBuffer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** Sums up payments. Its checksum changes if one is lost, repeated or out of order. */
record PaymentTotals(long count, long cents, long checksum) {
  static final int BYTES = 24;
  static final PaymentTotals EMPTY = new PaymentTotals(0, 0, 0);
  static final Serde<PaymentTotals> SERDE =
      Serdes.serdeFrom(
          (topic, tally) -> tally == null ? null : tally.toBytes(),
          (topic, bytes) -> bytes == null ? null : parse(ByteBuffer.wrap(bytes)));

  PaymentTotals add(String payment) {
    return merge(new PaymentTotals(1, Event.parse(payment).cents(), payment.hashCode()));
  }

  PaymentTotals merge(PaymentTotals later) {
    return new PaymentTotals(
        count + later.count, cents + later.cents, 1_000_003 * checksum + later.checksum);
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(BYTES).putLong(count).putLong(cents).putLong(checksum).array();
  }

  private static PaymentTotals parse(ByteBuffer bytes) {
    return new PaymentTotals(bytes.getLong(), bytes.getLong(), bytes.getLong());
  }

  @Override
  public String toString() {
    return count + " " + cents + " " + Long.toHexString(checksum);
  }
}
