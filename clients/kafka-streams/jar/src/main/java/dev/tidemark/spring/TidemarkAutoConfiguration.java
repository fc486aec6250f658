package dev.tidemark.spring;

import dev.tidemark.streams.Tidemark;
import dev.tidemark.streams.TidemarkClientSupplier;
import dev.tidemark.streams.TidemarkConfig;
import org.apache.kafka.streams.KafkaClientSupplier;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.kafka.config.StreamsBuilderFactoryBean;

/**
 * Moves each of a Spring Boot application's jobs to Tidemark, if its properties have {@code
 * tidemark.nodes}. Spring passes Streams a client supplier, so no property can name ours.
 */
@AutoConfiguration
@ConditionalOnClass({StreamsBuilderFactoryBean.class, StreamsConfig.class})
public class TidemarkAutoConfiguration implements BeanPostProcessor {
  /** Before the bean makes its {@code StreamsBuilder}, which chooses the DSL's stores. */
  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    if (bean instanceof StreamsBuilderFactoryBean job) {
      var props = job.getStreamsConfiguration();
      if (props != null && props.containsKey(TidemarkConfig.NODES)) {
        job.setStreamsConfiguration(Tidemark.configure(props));
        // The bean has no getter for it.
        var theirs = new DirectFieldAccessor(job).getPropertyValue("clientSupplier");
        if (theirs.getClass() == DefaultKafkaClientSupplier.class) {
          job.setClientSupplier(new StreamsConfig(props).getKafkaClientSupplier());
        } else if (!(theirs instanceof TidemarkClientSupplier)) {
          job.setClientSupplier(TidemarkClientSupplier.around((KafkaClientSupplier) theirs, props));
        }
      }
    }
    return bean;
  }
}
