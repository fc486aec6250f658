package dev.tidemark.example;

/** What happened to a card, which is the record's key. A login has no amount. */
record Event(boolean isPayment, String id, int cents) {
  static Event parse(String text) {
    int space = text.lastIndexOf(' ');
    int cents = Integer.parseInt(text, space + 1, text.length(), 10);
    return new Event(text.startsWith("pay "), text.substring(4, space), cents);
  }

  @Override
  public String toString() {
    return (isPayment ? "pay " : "log ") + id + " " + cents;
  }
}
