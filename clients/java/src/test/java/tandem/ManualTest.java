package tandem;

import static org.junit.jupiter.api.Assertions.assertLinesMatch;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Its cluster runs the grid. */
class ManualTest extends OnCluster {
    @Test
    void itsProgramRuns() throws Exception {
        String page = Files.readString(Path.of(System.getenv("TEST_SOURCES"), "docs/java.md"));
        Path program = cluster.folder.resolve("HeadEnd.java");
        Files.writeString(program, page.split("```java\n")[1].split("```")[0]);
        String printed = Cluster.run("java", "-cp", System.getProperty("java.class.path"), program, cluster.file);
        assertLinesMatch(Stream.of("30000 Wh", "\\d+ kW", "meter/17 30000"), printed.lines());
    }
}
