package dev.tidemark.example;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Addresses for servers that start later, or that restart. */
final class Addresses {
  private static final String HOST = "127.0.0.1";
  private static final List<Socket> RESERVED = new ArrayList<>();

  private Addresses() {}

  /**
   * Its port stays bound until this process ends, or any other could be given it. Linux lets a
   * server listen there all the same. Other systems do not, so there it is only found free.
   */
  static synchronized String reserve() throws IOException {
    Socket socket = new Socket();
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(HOST, 0));
    String address = HOST + ":" + socket.getLocalPort();
    if (System.getProperty("os.name").equals("Linux")) {
      RESERVED.add(socket);
    } else {
      socket.close();
    }
    return address;
  }
}
