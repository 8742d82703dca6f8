package tandem;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class HttpsTest extends OnCluster {
    /** Loopback to the resolver, but a host name to Tandem, which therefore serves over TLS. */
    @Override
    String address() {
        return "LOCALHOST";
    }

    @Test
    void checksTheCertificateAndLeavesASilentBox() throws Exception {
        assertTrue(client.endpoint().startsWith("https:"));
        var stream = client.follow("tally/a");
        Note large = new Note("x".repeat(900_000));
        client.send(Input.of("tally/a", large));
        Access untrusting = new Access(cluster.access.endpoints(), cluster.access.token(), null);
        try (var wary = TandemClient.builder(untrusting).patience(Duration.ofMillis(100)).build()) {
            assertThrows(TandemException.class, () -> wary.send(add("tally/a", 1)));
        }
        cluster.freeze(cluster.boxOf(client));
        assertEquals(5000, client.sendMany(Collections.nCopies(5000, add("tally/a", 1))));
        var records = take(stream, 5001);
        assertEquals(large, records.get(0).body().as(Note.class));
        assertEquals(5000, totalOf("tally/a"));
    }
}
