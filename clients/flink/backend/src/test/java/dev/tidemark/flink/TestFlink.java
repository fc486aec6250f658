package dev.tidemark.flink;

import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.JobManagerOptions;
import org.apache.flink.configuration.RestOptions;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;

/** Starts a JobManager and a TaskManager in this process. */
public final class TestFlink {
  private TestFlink() {}

  public static MiniCluster start(Configuration config, int slots) throws Exception {
    config.set(RestOptions.BIND_ADDRESS, "127.0.0.1").set(JobManagerOptions.BIND_HOST, "127.0.0.1");
    var plan = new MiniClusterConfiguration.Builder().setConfiguration(config);
    var flink = new MiniCluster(plan.setNumSlotsPerTaskManager(slots).withRandomPorts().build());
    flink.start();
    return flink;
  }
}
