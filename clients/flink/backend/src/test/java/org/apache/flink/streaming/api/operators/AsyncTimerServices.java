package org.apache.flink.streaming.api.operators;

import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.metrics.groups.UnregisteredMetricGroups;
import org.apache.flink.runtime.state.AsyncKeyedStateBackend;
import org.apache.flink.streaming.runtime.tasks.ProcessingTimeService;
import org.apache.flink.streaming.runtime.tasks.StreamTaskCancellationContext;
import org.mockito.Mockito;

/** Makes Flink's timer service for async operators, whose constructor is not public. */
public final class AsyncTimerServices {
  private AsyncTimerServices() {}

  public static InternalTimerServiceImpl<Integer, String> start(
      AsyncKeyedStateBackend<Integer> backend,
      StateExecutionController<Integer> controller,
      ProcessingTimeService clock,
      Triggerable<Integer, String> target) {
    var timers = new TimerSerializer<>(IntSerializer.INSTANCE, StringSerializer.INSTANCE);
    var keys = Mockito.mock(KeyContext.class);
    Mockito.when(keys.getCurrentKey()).then(call -> controller.getCurrentContext().getKey());
    var service =
        new InternalTimerServiceAsyncImpl<>(
            UnregisteredMetricGroups.createUnregisteredTaskMetricGroup().getIOMetricGroup(),
            backend.getKeyGroupRange(),
            keys,
            clock,
            backend.create(InternalTimeServiceManagerImpl.PROCESSING_TIMER_PREFIX + "test", timers),
            backend.create(InternalTimeServiceManagerImpl.EVENT_TIMER_PREFIX + "test", timers),
            StreamTaskCancellationContext.alwaysRunning());
    service.startTimerService(IntSerializer.INSTANCE, StringSerializer.INSTANCE, target);
    service.setup(controller);
    return service;
  }
}
