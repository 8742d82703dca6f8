package tandem;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A real cluster on loopback, in the ports and the folder that tests/java/java_test.cpp has set aside. */
final class Cluster {
    private static final String PROGRAM = System.getenv("TEST_PROGRAM");
    private static final double PATIENCE = 60;

    final Path folder = newFolder();
    final Path file = folder.resolve("cluster.json");
    final Access access;

    private final Path log = folder.resolve("up.log");
    private Process up;

    /** A test's second cluster has the place 1. */
    Cluster(int boxes, int place, String address) throws Exception {
        List<Object> words = new ArrayList<>(
                List.of(PROGRAM, "init", "--dir", folder, "--nodes", 1, "--module", System.getenv("TEST_MODULE")));
        int firstPort = Integer.parseInt(System.getenv("TEST_PORT")) + 32 * place;
        for (int box = 0; box < boxes; ++box) {
            words.add("--box=b" + box + "=" + address + ":" + (firstPort + 4 * box));
        }
        run(words.toArray());
        access = Access.load(file);
        start();
    }

    static Path newFolder() throws IOException {
        return Files.createTempDirectory(Path.of(System.getenv("TEST_FOLDER")), "");
    }

    static void eventually(Callable<Boolean> check) throws Exception {
        for (double deadline = Clock.now() + PATIENCE; !check.call(); Thread.sleep(20)) {
            assertTrue(Clock.now() < deadline, "it never came true");
        }
    }

    static String run(Object... words) throws Exception {
        var builder = new ProcessBuilder(Stream.of(words).map(Object::toString).toList());
        Process process = builder.redirectErrorStream(true).start();
        String printed = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, process.waitFor(), printed);
        return printed;
    }

    /** It dies with the thread that calls this, however that ends. */
    void start() throws Exception {
        up = new ProcessBuilder("setpriv", "--pdeathsig", "KILL", PROGRAM, "up", "--dir", folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        eventually(() -> Files.readString(log).contains("Tandem is up") || !up.isAlive());
        assertTrue(up.isAlive(), Files.readString(log));
    }

    String command(Object... words) throws Exception {
        return run(Stream.concat(Stream.of(PROGRAM, "--cluster", file, "--timeout", 60), Stream.of(words)).toArray());
    }

    String boxOf(TandemClient client) {
        return "b" + access.endpoints().indexOf(client.endpoint());
    }

    /** Returns once {@code tandem up} has noticed, since it would not start the box again before. */
    void kill(String box) throws Exception {
        long deaths = deathsOf(box);
        signal(box, "KILL");
        eventually(() -> deathsOf(box) > deaths);
    }

    /** A silent death: the box's connections stay open, and nothing answers. */
    void freeze(String box) throws Exception {
        signal(box, "STOP");
    }

    /** Starts the boxes that were killed. */
    void revive() throws Exception {
        run(PROGRAM, "up", "--dir", folder);
    }

    void blackOut() throws Exception {
        for (int box = 0; box < access.endpoints().size(); ++box) {
            signal("b" + box, "KILL");
        }
        up.waitFor();
    }

    void stop() throws InterruptedException {
        up.destroy();
        up.waitFor();
    }

    private long deathsOf(String box) throws IOException {
        return Files.readString(log).lines().filter(line -> line.contains("box " + box + " ended")).count();
    }

    private void signal(String box, String name) throws Exception {
        run("kill", "-s", name, "--", "-" + Files.readString(folder.resolve(box + ".pid")).strip());
    }
}
