package tandem;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tandem.OnCluster.assertFails;
import static tandem.TandemException.Kind.MISMATCH;
import static tandem.TandemException.Kind.REFUSED;

import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonTest {
    enum Mode { OFF, ON }

    record Meter(int total, Optional<String> note) {}

    private static String written(Object value) {
        return new String(Json.write(value, Json.strictMapper()), StandardCharsets.UTF_8);
    }

    private static Value valueOf(String text) throws IOException {
        return new Value(Json.parse(text.getBytes(StandardCharsets.UTF_8)), Json.strictMapper());
    }

    @Test
    void aFloatingPointFieldGetsEveryValueUnchanged() throws IOException {
        double[] doubles = IntStream.range(-70, 700).mapToDouble(power -> Math.pow(-2, power)).toArray();
        assertArrayEquals(doubles, valueOf(written(doubles)).as(double[].class));
        float[] floats = {0.1f, 0x1p24f, -0x1p31f, 1.2345679e9f, 0x1p63f, Float.MAX_VALUE};
        assertArrayEquals(floats, valueOf(written(floats)).as(float[].class));
    }

    @Test
    void noIntegerFieldGetsANumberThatPrintsAsAnother() {
        assertEquals("[1152921504606846976.5,1.5E18,-2147483648.5]", written(List.of(0x1p60, 1.5e18, -0x1p31f)));
        assertFails(REFUSED, "NaN", () -> written(Map.of("value", Double.NaN)));
    }

    @Test
    void aBodyStaysOnOneLine() {
        byte[] body = Json.write(Map.of("a", "\n"), Json.strictMapper().enable(SerializationFeature.INDENT_OUTPUT));
        assertEquals("{\"a\":\"\\n\"}", new String(body, StandardCharsets.UTF_8));
    }

    @Test
    void aValueThatDoesNotFitIsNeitherRoundedNorMadeUp() throws IOException {
        assertEquals(new Meter(1, Optional.empty()), valueOf("{\"total\":1,\"note\":null,\"more\":2}").as(Meter.class));
        for (String total : List.of("\"total\":1.5,", "\"total\":4294967297,", "\"total\":null,", "")) {
            assertFails(MISMATCH, "Meter", () -> valueOf("{" + total + "\"note\":null}").as(Meter.class));
        }
        assertFails(MISMATCH, "Mode", () -> valueOf("1").as(Mode.class));
        assertFails(MISMATCH, "Long", () -> valueOf("18446744073709551615").as(Long.class));
        assertThrows(IOException.class, () -> valueOf("{} {}"));
    }
}
