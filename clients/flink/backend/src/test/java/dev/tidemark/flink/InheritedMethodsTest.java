package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Even a patch release of Flink can add a method to a class that the backend extends, and its
 * inherited body may be wrong for us. So each public one that we inherit is listed, once it has
 * been read.
 */
class InheritedMethodsTest {
  private static final Path LIST = Path.of("src", "test", "resources", "inherited-methods.txt");

  @Test
  void eachMethodThatWeInheritFromFlinkHasBeenRead() throws Exception {
    var code = TidemarkStateBackend.class.getProtectionDomain().getCodeSource().getLocation();
    var inherited =
        new ClassFileImporter()
            .importUrl(code).stream()
                .map(it -> it.reflect())
                .filter(it -> !Modifier.isAbstract(it.getModifiers()))
                .flatMap(it -> Stream.of(it.getMethods()))
                .filter(it -> it.getDeclaringClass().getName().startsWith("org.apache.flink."))
                .filter(it -> (it.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0)
                .map(InheritedMethodsTest::name)
                .collect(Collectors.toCollection(TreeSet::new));
    assertTrue(inherited.contains("AbstractKeyedStateBackend.getCurrentKey/0"));
    inherited.removeAll(Files.readAllLines(LIST));
    assertEquals("", String.join("\n", inherited), "override these, or add them to " + LIST);
  }

  private static String name(Method method) {
    return "%s.%s/%d"
        .formatted(
            method.getDeclaringClass().getSimpleName(),
            method.getName(),
            method.getParameterCount());
  }
}
